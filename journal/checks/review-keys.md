# An attack through gRPC, frames, certificates and rights

An independent check tried to get in without the right, frame a node, crash one, or get a wrong answer. It had about twenty minutes, and used clusters of real processes.
It called them with `google.golang.org/grpc` 1.85 and Python's `grpcio` 1.51, each with the Ed25519 key and with its P-256 twin.

## What broke

| What happened | Page |
|---|---|
| 33 invalid appends took 3 GiB of a node | [bug-error-quotes-the-request.md](../bugs/keys/bug-error-quotes-the-request.md) |
| Tiny entries took a node over 1 GiB, in three ways | [bug-tiny-entries-fill-memory.md](../bugs/keys/bug-tiny-entries-fill-memory.md) |
| A key that was barred during a call got an empty answer, as a success | [bug-barred-key-gets-empty-answer.md](../bugs/keys/bug-barred-key-gets-empty-answer.md) |
| Pages were larger than gRPC libraries take | [bug-pages-too-large-for-grpc.md](../bugs/client/bug-pages-too-large-for-grpc.md) |

## What held, when run

- From Go, every call of both services answered, as did reflection and the health check. `Report`, `Trace` and the operators' calls, other than `Actions`, were sent only invalid requests. Python ran `Head`, `Append` and `Read`.
- The codes and details of a conflict, a gap, a wrong link, a failed condition, an invalid entry, another hospital's node and a position out of range are as [the guide](../../docs/use/api.md#errors) says.
- Refusals on both sides of the 5,000 bytes fitted in 8 KiB of trailers, in both libraries.
- A payload of 1 MiB is taken, and one byte more is invalid. A message of 5 MiB is refused, in a call and on a stream. So is gzip, though `grpcio` also logs a complaint of an empty `grpc-encoding` header.
- A stream of 20,000 entries got 20,000 answers. Entries in another hospital's or another system's name were refused.
- Of 100 appends with deadlines from 0.1 to 10 ms, 58 timed out. Each was sent again, and the log had 100.
- 1,500 reads and 1,500 append streams were cancelled, and none left a limit used up. An idle read and an idle stream outlasted the 30 s of the stall limit.
- The largest values of `from`, `limit` and `since_unix_ms`, and marks beyond the log or of another era, crashed nothing.

## What was only read

No way in, and no way to frame a node, was found in the peer port's handshake and frames, the pack streams, the passing on of certificates, the twins, or invitations. Nothing hostile was sent to any of them.
Replicas and gateway-only nodes were not called with a gRPC library.

## Open bugs that were looked at, and left

- **A cap on a node's memory.** One pool for the limits that count bytes would pass `TestKnownBugANodesMemoryHasNoCap`, and cap nothing. Much of what sixty hospitals can hold is in HTTP/2's windows: 4 MiB for each of
  a hospital's 128 streams. A pool of streams would let a few keys keep the other hospitals' packs out, and smaller windows would not carry the peak. Not built.
- **A flood of one patient's key.** A bridge could fall back on a writer id that is made from the message, with no condition. But a writer belongs to one system, so two bridges could each append the order. That trades a wait for a double order. Not built.
- **New writer ids.** A rate for each key would hold at each node apart, so a key that signs its own packs would have it seven times. The cure is still [a rule of the replicated state](../bugs/keys/bug-floods-by-one-writer.md). Not built.
