# A wire protocol that can evolve

**Summary.** Messages were encoded in postcard, which has no field boundaries, so any change to a message meant stopping the whole cluster.
They are now CBOR with numbered fields, and each release talks to the one before it. A node skips a field that it does not know, and answers
an unknown request as unsupported. A read's header costs 0.1 µs more, and a lookup with its reply 0.6 µs more. The main job runs at the
same speed. `make test` checks every field and variant, and a small cluster's files, against a recording of the last release.

## The candidates

Each cell gives the bytes, and then the time to encode and decode once. The time is the best of nine rounds, on a busy 32-core machine.
The program is `testing/measure/encodings` in commit 57ced68.

| Encoding | A read's header | A stage | A lookup | Its reply | The chain table of 2,880 drives |
|---|---|---|---|---|---|
| postcard (before) | 34 B, 122 ns | 74 B, 289 ns | 42 B, 150 ns | 71 B, 586 ns | 1.9 MB, 7.4 ms |
| **CBOR, numbered (`serde_cbor_2`)** | 57 B, 219 ns | 126 B, 659 ns | 79 B, 389 ns | 126 B, 969 ns | 2.9 MB, 18 ms |
| postbag, slim | 40 B, 989 ns | 96 B, 3,526 ns | 46 B, 1,228 ns | 85 B, 2,937 ns | 2.1 MB, 64 ms |
| MessagePack, named (`rmp-serde`) | 147 B, 436 ns | 355 B, 1,222 ns | 148 B, 548 ns | 367 B, 1,591 ns | 6.9 MB, 26 ms |
| prost | 40 B, 168 ns | | | | 2.0 MB, 7.4 ms |
| minicbor | 41 B, 206 ns | | | | 1.9 MB, 8.4 ms |

- **postcard with explicit versions** costs what the first row does, and one byte. But each added field needs a copy of every type that encloses it, and conversions both ways.
- **prost and minicbor** are the fastest that can evolve. We declared only two messages for them, and their times leave out conversions. prost needs a second set of
  about 130 types. minicbor needs a number on every field, beside the serde attributes that stored records and JSON still need.
- **postbag** was our first guess, since it is postcard with skippable structs. It allocates for each struct, and is five to twelve times slower than postcard.
- **MessagePack with names** makes messages three to five times larger, and a rename would break the protocol.
- **CBOR** works on the existing types, and adds under a microsecond to a call that costs meta about 45 µs. Its library is only passively maintained, but the format is a standard, so another can replace it.

Chains stay in their stored postcard form inside the chain table, because the manager sends the table to 3,000 hosts. So the table did not grow by a half.
The frame limits of meta and the manager doubled to 32 MiB, so that the largest layouts and backups still fit.

## What it costs

Three runs each, alternately, before and after the change, on an idle 32-core machine. The data came from memory.

| | Before | After |
|---|---|---|
| `catena bench train --seconds 5 --data 1G`, GiB/s | 3.11, 3.18, 3.06 | 3.13, 3.15, 3.03 |
| `catena bench read --seconds 3 --data 1G`, GiB/s | 11.2, 11.6, 11.1 | 11.3, 11.3, 11.2 |
| `catena-test measure volumes DIR opens --seconds 3` with meta on two cores, opens a second | 45,581, 52,426, 47,338 | 54,728, 42,745, 42,407 |

The runs of opens vary by 25%, so they neither show nor exclude a loss of a few percent. Their median fell by 10% and their mean by 4%. The encoding's own times predict 1%.

The library also compiles slowly. A cold development build of `catena` rose from 283 to 336 CPU-seconds, and a release build with the harnesses from 74 to 129 s on 32 cores.

## Versions, and unknown requests

Nodes talk if their protocol versions differ by one at most. The version is sent in the clear, for a good error message, and again inside TLS, because senders rely on it.

A control connection survives an unknown request. A lane does not: the server answers, and then closes it. The server cannot know how many raw bytes follow a header that it
cannot decode, and would otherwise take file data for requests. No other call shares a lane.

## The recording

A list of example messages written by hand would miss some. A tracer poses as a decoder instead, and so visits every field and variant: about 2,600 paths and 500 samples.
A second test searches the source for types that the tracer never reached. Samples alone would not notice a `u32` that became a `u64`, or two swapped variants of one shape,
so each part's position, name and type are recorded too. Seven planted mistakes show that the check can fail. [Contributing](../CONTRIBUTING.md#change-a-message) has the rules.

The recording cannot show that the last release reads files which the current code wrote. The format level guards that.

## Wrong guesses

We assumed that any serde type works in any serde format. Two kinds did not, and both are now sent as pairs of numbers.

- serde decodes the fields of `Range` and `Duration` only by name, so the first cluster did not start.
- The library refuses to encode a large `u128`, so a storage server would have stopped when it sent a joiner a range's digest. The tracer found this on its first run.
