"""The command line of `scripts/test`, and its report."""

import argparse
import os
import re
import time
from collections.abc import Iterator

from . import seeds, skips, suites
from .costs import Costs, describe
from .jobs import Job, Result
from .schedule import Pool

# The summary repeats these lines, for a reader who has only the end of the log.
CAUSE = re.compile(
    r"^(?:Round .*seed|VIOLATION|UNLISTED SKIP|E   |.*panicked at.*\n|.* -> .*os error).*", re.MULTILINE
)
MAX_CAUSE_LINES = 4
MAX_OUTPUT_LINES = 300


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description="Builds and runs test suites.")
    groups = ", ".join(suites.GROUPS)
    parser.add_argument("suites", nargs="+", choices=suites.GROUPS, metavar="SUITE", help=groups)
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the tests whose names match")
    # Off by default, because a machine without root or with an older kernel must skip more than CI's.
    parser.add_argument("--strict-skips", action="store_true", help="fail on a skip that skips.tsv lacks")
    return parser.parse_args()


def run_suites(chosen: dict[str, suites.Suite], only: str, costs: Costs) -> Iterator[Result]:
    """Each suite starts once its own builds have ended. A failed build stops only the suites that need it."""
    pool, unstarted, built = Pool(costs), dict(chosen), dict[str, bool]()
    pool.add(suites.builds({name for suite in chosen.values() for name in suite.builds}))
    for result in pool.results():
        yield result
        if result.job.suite != "build":
            continue
        built[result.job.name] = result.has_passed
        for name in [name for name, suite in unstarted.items() if built.keys() >= set(suite.builds)]:
            suite = unstarted.pop(name)
            try:
                if failed := [build for build in suite.builds if not built[build]]:
                    raise suites.CannotList(f"E   The suite was not run, since these builds failed: {failed}")
                pool.add([job for job in suite.jobs() if re.search(only, str(job))])
            except suites.CannotList as error:
                yield Result(Job(name, "(all)", []), False, str(error))


def report(result: Result) -> None:
    print(describe(result), *(f"skipped: {reason}" for reason in skips.reasons(result)), sep="\n    ")
    if not result.has_passed:
        print("\n".join(result.output.splitlines()[-MAX_OUTPUT_LINES:]))
    print(end="", flush=True)


def summarise(results: list[Result], costs: Costs) -> None:
    print(f"\n{'step':12} {'jobs':>5} {'failed':>7} {'seconds':>8} {'longest':>8} {'core-seconds':>13}")
    for suite in sorted({result.job.suite for result in results}):
        own = [result for result in results if result.job.suite == suite]
        seconds, failed = [result.seconds for result in own], sum(not result.has_passed for result in own)
        reserved = sum(result.seconds * result.cores for result in own)
        print(f"{suite:12} {len(own):5} {failed:7} {sum(seconds):8.0f} {max(seconds):8.0f} {reserved:13.0f}")
    if unrecorded := sum(map(costs.lacks, results)):
        print(f"{unrecorded} long jobs have no recorded cost. Give a full run's log to scripts/record-costs.")
    for result in results:
        if not result.has_passed:
            print(f"FAILED: {result.job}", *CAUSE.findall(result.output)[:MAX_CAUSE_LINES], sep="\n    ")


def main() -> int:
    arguments, costs, began = parse_arguments(), Costs(), time.monotonic()
    chosen = {name: suite for group in arguments.suites for name, suite in suites.GROUPS[group].items()}
    seed = os.environ["CATENA_SEED"] = os.environ["PROPTEST_RNG_SEED"] = str(seeds.of_this_tree())
    print(f"Running {', '.join(chosen)}, with CATENA_SEED={seed}", flush=True)
    results = []
    for result in run_suites(chosen, arguments.only, costs):
        results.append(skips.fail_unless_listed(result) if arguments.strict_skips else result)
        report(results[-1])
    summarise(results, costs)
    if arguments.only and all(result.job.suite == "build" for result in results):
        raise SystemExit(f"no test's name matches {arguments.only!r}")
    failed = sum(not result.has_passed for result in results)
    skipped = sum(result.has_passed and bool(skips.reasons(result)) for result in results)
    print(f"It took {time.monotonic() - began:.0f} s, with CATENA_SEED={seed}.")
    print(f"{len(results) - failed - skipped} passed, {failed} failed, {skipped} skipped")
    return 1 if failed else 0
