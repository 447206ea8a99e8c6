# What a feed waits for

## The problem

[With sixty light nodes at the peak](light-nodes-at-the-peak.md#what-stands-in-the-way), a feed waited for a whole pack to get one entry of it, so delivery followed the replicas' late bodies. Three things then made a lag grow by itself.
A light node that was owed nothing also took 0.075 cores, where the goal is 0.05.

## Excerpts from holders

A source that lacks a body asks an acceptor for just the wanted entries, with their paths (`internal/follow/excerpts.go`). It checks each against the root in its own outline.

| Choice | Not chosen | Why |
|---|---|---|
| a peer topic, on the outlines' lane | the call `Entries` | that call needs the holder to have the block, and fetches a body that it lacks. The bodies' lane is the queue to be avoided |
| ask at once | wait a moment for the body | the wait would be added to every late one, and an excerpt saves the source the pack's hashing |
| the pack's id orders its holders | the nearest holder | every source then asks the same one, which opens the pack once |
| asks linger for 1 ms | one stream reads a block for all | one root wakes all the streams, so each holder gets one frame. No stream asks for a pack that it does not need |
| only what this source's waiting streams are owed | all of a pack's shared entries | twelve streams are owed a fifth of what sixty are |
| a second holder after twice the usual wait, then the body | ask two at once | twice the bytes, for the rare slow holder |

An excerpt that is most of a large pack is fetched as a body, so that it holds up no outline.

On [the cluster below](#pacing), both builds were patched so that the replica took no body during one second in five. They ran alternately, for 15 s each.

| Delivery of another hospital's entry, ms | Median | p99 | The source's cores |
|---|--:|--:|--:|
| before, `f6794e27` | 93, 82, 71 | 1,461, 1,237, 1,245 | 0.21 to 0.23 |
| with excerpts, `ed8ef08c` | 163, 70, 67 | 414, 134, 139 | 0.22 to 0.24 |

With no stall the p99 there ranged from 226 to 385 ms, at a time when the machine was busier.

## Lags that grew by themselves

| It was | It is |
|---|---|
| a move began a list to the newest root, and readers saw nothing until then | a source keeps a root for each half second of the last 32, and a stream that is behind goes from one to the next |
| the busiest node forgot its own packs after two seconds, and was sent them back | beyond 32 MiB it moves them to files with no name, up to 1 GiB. More memory was run E, and only moves the edge |
| beyond 10 s, four streams had wide pages, since each page held its packs in memory | a page holds one pack at a time, so all are wide, unless their bodies come from the archive |
| … and none shared its reading, since the lowest blocks were dropped first | the earliest read are dropped first |

Each has a test. None was measured by itself, since one busy machine cannot carry the peak.

## Pacing

A profile of a node that is owed nothing had 52% in signatures: 90 headers a second, and 25 pages with four votes and four signers each.
So a page with no entry now waits until 250 ms after the last, and one with only the hospital's own entries 100 ms. Another hospital's entry goes at the next root, as before.
A fresh read or lookup would wait for that gap. So the node tells its source to send every root for two seconds, while the barrier is on its way.

Seven acceptors, a replica, two light nodes and the load shared four cores of a machine with a load of about 100. The log took 3,840 entries of 1 KB a second, in 70 to 105 blocks. Each run is 14 s.

| | Before | With pacing |
|---|--:|--:|
| A node that is owed nothing: cores | 0.074 to 0.079, three runs | 0.039 to 0.050, five runs |
| … its feed, kB/s | 79 to 95 | 35 to 47 |
| … signatures checked a second | 251 to 295 | 117 to 146 |
| The source with 100 more such streams, over its cost with none: cores | 0.21, one run | 0.11, 0.14 |
| A node that writes 840 a second, and is owed 500 of another's: cores | 0.25 to 0.28 | 0.27 to 0.30 |
| … its feed, MB/s | 0.74 to 0.77 | 0.76 to 0.79 |

The last node has another's entry at nearly every root, so pacing cannot help it. Its cost followed the packs that it signed, which varied from 47 to 68 a second. Thirty more such streams cost the source 0.0055 cores each.

## Not built

- **To skip the signatures of headers that the chain proves.** They are now two thirds of an idle node's checks. But the node stores them, and its readers check them. One lying source could then spoil a hospital's receipts for good.
- **To share encodings between streams.** All encoding was 7% of a source with 100 streams, or 0.03 cores. The rest is spread over each message's way through HTTP/2.
- **0.2 cores and 0.5 MB/s at 0.7% of the peak.** The feed is 18% of that node's profile, and packing and its receipts are more. The 500 entries a second that it is owed are 0.5 MB/s with no proof at all.
- **Holders that enforce the limit on gains.** [Its five needs](shared-limits.md#the-design-that-is-not-built) stand, so a first load still holds up a feed.

## The pace, in short

A source pushes another hospital's entry at the next root. Pages with only the hospital's own entries go 100 ms apart, and empty ones 250 ms, unless a fresh read waits.
A source that lacks a pack asks a holder for just the owed entries, with their paths.
