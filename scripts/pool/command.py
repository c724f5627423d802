"""The command line of `scripts/test`, and its report."""

import argparse
import re
import time
from collections.abc import Iterator

from . import schedule, suites
from .costs import Costs
from .jobs import Result

# The summary repeats these lines, for a reader who has only the end of the log.
CAUSE = re.compile(r"^(?:Round .*seed|VIOLATION|E   |.*panicked at.*\n|.* -> .*os error).*", re.MULTILINE)
MAX_CAUSE_LINES = 4
MAX_OUTPUT_LINES = 300


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description="Builds and runs test suites.")
    groups = ", ".join(suites.GROUPS)
    parser.add_argument("suites", nargs="+", choices=suites.GROUPS, metavar="SUITE", help=groups)
    only_one = parser.add_mutually_exclusive_group()
    only_one.add_argument("--only", default="", metavar="REGEX", help="run only the tests whose names match")
    only_one.add_argument("--record-costs", action="store_true", help="rewrite costs.tsv; use it with `all`")
    return parser.parse_args()


def report(results: Iterator[Result]) -> list[Result]:
    reported = []
    for result in results:
        verdict = "ok" if result.has_passed else "FAILED"
        print(f"{verdict:6} {result.seconds:6.1f} s  {result.job}", flush=True)
        if not result.has_passed:
            print("\n".join(result.output.splitlines()[-MAX_OUTPUT_LINES:]), flush=True)
        reported.append(result)
    return reported


def summarise(results: list[Result]) -> None:
    print(f"\n{'step':12} {'jobs':>5} {'failed':>7} {'seconds':>8} {'longest':>8}")
    for suite in sorted({result.job.suite for result in results}):
        own = [result for result in results if result.job.suite == suite]
        seconds, failed = [result.seconds for result in own], sum(not result.has_passed for result in own)
        print(f"{suite:12} {len(own):5} {failed:7} {sum(seconds):8.0f} {max(seconds):8.0f}")
    for result in results:
        if not result.has_passed:
            print(f"FAILED: {result.job}", *CAUSE.findall(result.output)[:MAX_CAUSE_LINES], sep="\n    ")


def main() -> int:
    arguments, costs, began = parse_arguments(), Costs(), time.monotonic()
    chosen = {name: suite for group in arguments.suites for name, suite in suites.GROUPS[group].items()}
    builds = sorted({name for suite in chosen.values() for name in suite.builds})
    print(f"Building: {', '.join(builds)}", flush=True)
    results = report(schedule.run_together([suites.build(name) for name in builds]))
    built = time.monotonic()
    if all(result.has_passed for result in results):
        jobs = [
            job for suite in chosen.values() for job in suite.jobs() if re.search(arguments.only, str(job))
        ]
        if arguments.only and not jobs:
            raise SystemExit(f"no test's name matches {arguments.only!r}")
        tested = report(schedule.run_all(jobs, costs))
        results += tested
        if arguments.record_costs:
            costs.record(tested)
    summarise(results)
    print(f"Building took {built - began:.0f} s, and testing {time.monotonic() - built:.0f} s.")
    return 0 if all(result.has_passed for result in results) else 1
