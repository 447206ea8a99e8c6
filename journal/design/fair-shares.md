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

## A second reading

The attacks so far used calls and a few lanes. New ones used pack streams, every lane at once, and the dearest reads.

| Attack | What one key did | Cure |
|---|---|---|
| `blockade` | A writer left packs to be forwarded to nobody, itself and through another hospital's replica. Those two shares were all of an acceptor's room, and the log stopped | Shared room is held only until a sync. Beyond that each sender has an account |
| `hollow`, `bomb-offers` | Offers that nobody holds took the leader over 1 GiB | An offer counts as what it takes decoded |
| `litter`, `echo` | 64 streams kept all of a node's processors busy | A key's packs are checked one at a time |
| `bomb-lanes` | The codec bounds one frame, and an acceptor could send one on each of four lanes | One frame that may swell is decoded at a time from each peer |
| `sessions` | An eighth of a hospital's writers expired several times a second, in the consensus loop. The others waited 424 ms | The rows are no longer visited in order of age, which missed the cache. It takes a third of the time |
| `read-flood` | A page was paid for after it had been unpacked and proved. One reader kept 5.2 to 5.7 of a node's 8 processors busy, and the others waited 1.4 to 2.6 s | A key has one page worked on at a time, and a node four. It keeps 2.0 busy |
| `replica-flood`, `spare-flood`, `released-flood` | Gossip and the relay's asks had no rate, and were answered 5,000 times a second | A node without a seat is charged on every lane |
| the same | Reading a frame of 128 MiB copied 64 MiB at once. Go cannot interrupt a copy, and the collector's pause waits for it. Gossip could also list four million keys | The copy goes in pieces, and the list is bounded. Six runs on an overloaded machine fell from 83 to 586 ms to 36 to 178. The two cures were not measured apart |
| `heavy` | At a limit of 384 MiB a second, one key had 400 MB a second committed, and the others waited 237 to 281 ms | The default is 256 MiB, which is under the default link |

One key that sends the whole peak is not held back at 256 MiB: two runs of `kestrel bench --rate 120000 --payload random`, of 8 s, on seven acceptors.
It is held back from about 190,000 a second, and much sooner with `one_copy`. Those two figures are only arithmetic.

**The measure was wrong too.** The honest writers shared a process with the attacker, and so queued behind its goroutines: `echo` seemed to cost them 520 ms.
With `--rate` they now have a process of their own.

## What the others see

`kestrel-lab abuse --attack NAME --rate 20000 --default-limits`: five acceptors on one disk, and 20,000 honest appends a second. The aim is a worst-second p99 under 200 ms.

Two runs of each, on one 32-core machine that had other work: its load was 5 to 22.

| Key | Attack | Worst second's p99, ms | Least share acknowledged in time | Most memory, MiB |
|---|---|---|---|---|
| a writer | `sessions` | 98, 130 | 99.4% | 354 |
| | `bulk` | 84, 148 | 99.5% | 285 |
| | `crumbs` | 51, 59 | 99.8% | 324 |
| | `probes` | 20, 21 | 99.8% | 180 |
| | `heavy` | 160, 176 | 99.7% | 779 |
| | `litter` | 78, 82 | 99.8% | 486 |
| | `strangers` | 129, 133 | 99.3% | 584 |
| | `echo` | 24, 39 | 99.8% | 250 |
| | `hollow` | 22, 25 | 99.8% | 276 |
| | `blockade` | 24, 24 | 99.9% | 563 |
| | `streams` | 21, 23 | 99.9% | 322 |
| | `stuff` | 20, 21 | 99.6% | 632 |
| | `append-flood` | 24, 22 | 99.6% | 176 |
| a reader | `read-flood` | 38, 28 | 99.7% | 286 |
| | `call-flood` | 21, 20 | 99.1% | 168 |
| | `hoard` | 25, 28 | 99.2% | 194 |
| a replica | `replica-flood` | 40, 25 | 99.8% | 621 |
| | `fetch-flood` | 23, 20 | 99.7% | 155 |
| | `bomb` | 21, 20 | 99.2% | 98 |
| a spare | `spare-flood` | 34, 46 | 99.8% | 568 |
| a released machine | `released-flood` | 27, 27 | 99.8% | 548 |

In time means within the few seconds of the run. The rest were acknowledged after it. Every run met the aim. `heavy` has the least room, and is the first to miss it on an overloaded machine.

## The log stops, or one key stalls everyone

An independent check of `6dd3518` found thirteen such faults. Each row is `kestrel-lab abuse --attack NAME`, which does no harm, and then the same with `--without-fix`.

| Fault | Attack | With its fix taken out |
|---|---|---|
| revocations during a replacement | `brick` | the log never goes on |
| round numbers pushed up | `pump` | the log never goes on |
| padded or endless charters | `pad`, `churn` | 2.1 MB of charters in each receipt; 100 charters in 0.7 s |
| a stale booking | `go test ./cmd/kestrel-lab -run StaleBooking -without-fixes` | no election succeeds, in 3 stories of 3 |
| four of seven come back | `blackout` | the vouch never works |
| one disk, or only the archive | `go test ./cmd/kestrel -run 'OneDiskOrTheArchive\|AnArchiveIsRead'` | not run: the cure is the commands themselves |
| a frame that swells | `bomb` | 687 MiB, against 59 |
| a replica makes itself a spare | `takeover` | it is seated |
| descending numbers, and endless writers | `sessions` | another system's writer is expired |
| a flood of fetches | `fetch-flood` | 3,081 MiB of an acceptor's link in 3 s |
| links to `/dev/zero` in the archive | `archive` | 2,195 MiB, against 93 |
| keys that do more than they should | `eavesdrop`, `squat`, `purge`, `retiree` | a released key reads an order; a kiosk writes as the pharmacy; other hospitals' keys are revoked; a lookup is emptied |
| an operator among silent replicas | `crowd` | the replacement fails |

`crowd` has 300 replicas, because admitting 3,000 took most of a minute. Among 3,000, in one run, the replacement took 0.6 s, as it does among 300.
