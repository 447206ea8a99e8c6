# Nothing large, and fair shares

**The problem.** An independent check took 2.8 GiB of a node with a frame of 347 bytes, and stalled every hospital for 6 to 13 s with
one writer's key. Signed packs removed those two paths. So each port was read again with one question: what does the cheapest message cost?
Every figure here is from one 32-core machine, shared with other work unless it says otherwise, by `kestrel-lab abuse --attack NAME`.

## What was still there

| Attack | What one key did | Cure | With it |
|---|---|---|---|
| `bomb-seated` | A summary spends one byte on an entry with no key, and decodes to forty. 42 MiB of unsigned blocks took 1,727 MiB | The codec counts what it allocates, and stops at 256 MiB | 636 MiB |
| `bomb` | A replica could send those too: 373 MiB even with that count | A guest's proposals, packs and unasked blocks are skipped unread | 40 MiB |
| `bulk` | A body of 67 bytes unpacks to 3 MiB, and was charged as 67 | Room and rate go by the size in the signed header | held to the setting |
| `call-flood` | Calls were bounded in number at once, and not in rate | An account for each key | held to the setting |
| `hoard` | One key's share of open reads was all that an acceptor has | 16 of each hospital's get in however crowded it is | they are served |
| `sessions` | 65,000 one-byte entries under new ids made one block, which every node took 0.3 s or more to apply | The leader lets a hospital have 8,192 runs uncommitted | smaller blocks |
| `streams` | Nothing new: 64 streams to a key, each with a window and a message of 4 MiB | With 512 it takes 2,592 MiB | 789 MiB |

## Choices

- **A count in the codec**, and not a bound on each list. Lists nest, so bounds multiply, and a new message would start with none.
  The count is not tight: an honest reply can hold four million keyless entries, which is 160 MiB. Reasoned, not measured.
- **A key waits, and is not refused**, when it is over a rate. A refusal brings a resend, which is more work. Refusals are charged too.
- **Rates are for each node.** Charging a key at every node for what is committed would make one limit for the whole log. But a node that is
  catching up would then put honest keys in debt. Not tried. So with the defaults `bulk` still adds about 1 GB a second, unpacked.
- **A node pays for the calls that it passes on.** A certificate is no secret, so if the client paid, any node could put it in debt.
- **Shutting out is in memory, and for a day at most.** It needs no quorum, so it must not be a way to do lasting harm. An operator orders
  its own hospital's nodes about any key, and any node about its own hospital's keys. It could stop the first and revoke the second anyway.

## Wrong guesses

- That letting another hospital's read in was enough. It then queued behind 32 of the hoarder's pages, waited 2 to 4 s, and once timed out.
  Keys now take turns at the link, and it waits 50 to 100 ms.
- That makers taking turns at the leader is hospitals taking turns. A maker is a key and a run number, and one key can choose thousands of those.
  Each hospital's first 256 KiB now go into a block first.
- That a limit on rate would stop `sessions`. It sends 65,000 entries a second, which is under the peak that one hospital may send.
- That 1 GiB a second of reading was far beyond an honest key. At the peak, hospitals' own filtered followers and fresh reads went over it,
  being charged for every body that they look through. The default is now 16 GiB, so that rate protects nothing until it is lowered.

## What the others see

`kestrel-lab abuse --attack NAME --rate 20000 --default-limits`: five acceptors, and 20,000 honest appends a second. The aim is a worst-second p99 under 200 ms.
The machine was overloaded by other work throughout, so the runs differ widely, and none was made on a quiet one.

| Attack | Worst second's p99 in ms, last run | Earlier runs | Before the leader's shares |
|---|---|---|---|
| `bomb` | 27 | | 70 |
| `fetch-flood` | 44 | | 144 |
| `call-flood` | 92 | | 128 |
| `hoard` | 101 | | 322 |
| `bulk` | 99 | 187, 379 | 232, 244, 672 |
| `sessions` | **424** | 975, 1,532 | 1,221, 1,384, 1,729 |

In the last runs the others had 97% or more of their appends acknowledged within the few seconds of the run, and the rest after it.
`sessions` misses the aim. In a profile, the session table kept the consensus loop busy for a third of the time. A follower applies each block twice.
