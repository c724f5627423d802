# Separating the product from its test harnesses

**Summary.** The test harnesses (chaos, races and the fleet) were subcommands of the production binary, and their code
lay among the product's crates. They now live under `testing/`, and run as a separate binary, `catena-test`, which
starts the same `catena` that ships. A lint fails if the product comes to depend on them. Three pairs of duplicated
harness code became one module each.

## One binary for the harnesses

| Option | Verdict |
|---|---|
| A Cargo feature of `catena` | The tests would run another binary than the one that ships |
| A binary for each harness | Each would need its own copy of the hidden helper commands, and its own link step |
| **One `catena-test`, which starts the production `catena`** | The servers under test are the shipped program, and `--catena` can name another build |

The price is that Cargo does not know that `catena-test`'s tests need `catena`, so running one of them alone [needs a build first](../testing/README.md).
The simulator keeps its own binary, because it turns on the feature that plants bugs in the product's crates.

`scripts/check-dependencies` reads `cargo tree` for the binary and for the Python package. Adding the fleet to `catena`'s dependencies made it fail, as it should.

## Merged code

- **The linearizability search.** Races kept the list of all remaining steps in each situation, which is quadratic in the length of a history. The chain tests kept one position
  for each client, which cannot express a step that may not have happened. The merged search keeps the steps in progress, and does both jobs. Races still gives up after 200,000 situations, and the chain tests never do.
- **The Python host** of chaos and of races.
- **The launcher of client processes** of the fleet and of the volume measurements.

## `cargo deny`

Debian 12 does not package it, and compiling it on every cold run would not fit [the time limit](test-time.md). `scripts/provide` installs a published build from PyPI, pinned by its hash,
and compiles it only if that fails. The checks take under a second. The advisory check needs to download a database, so it is not part of `make test`.

## The fuzzer and meta's newer operations

The fuzzer derives its inputs from the message types, so it already sent direct appends and range leases. But their later steps must repeat a sequence number, a placement id or a leased range,
and the fuzzer did not remember those. It now follows both protocols to their ends, and through failovers.

Our first version added edges, but a count of meta's replies showed that no append had ever finished and no range had been published: the client that a step chose at random seldom had one in progress.
Steps now choose a client that does. In 60 seconds of `scripts/fuzz volume`, 51,378 inputs then finished 298 direct appends and had about 1,300 publications accepted. Nothing crashed.
