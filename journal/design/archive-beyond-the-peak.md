# The archive beyond the peak

## The problem

At 1.5 times the peak, with [sixteen hospitals](where-the-time-goes.md), the log stopped after 75 s. It then went on in fits, with gaps of up to 12 s, and 4.6 million appends were never acknowledged.

The archive's lag grew by half a second each second from the start: each store took 150 MB/s of the 220 that were needed. The stores were 74% idle and the acceptors 58%.
All the uploads and checks fell to the five full replicas, whose four cores were 20% idle and 17% stolen, and which could not even fetch the log at its rate.
An acceptor stands in only for a node that is far slower than the rest, and these were all equally slow. At a lag of 30 s the acceptors began to fetch every body, their disks of 8 GB filled, and the leader stopped listing, as it should.

A replica that was behind also spent 13% of its time in the uploader's tick, which compared every late segment with all 256 others.

## The options

Each run is 130 s at 180,000 a second, with two replacements. The first was on other machines, whose replicas lost 17% of their processors, against 5%.
Its plan had also lowered a node's limit on appended bytes, by mistake, from 256 MiB/s to 176. **So the runs do not isolate the change.** A run of the old rule on the second machines was spoilt by a late start.

| Who takes the work | Unacknowledged | Greatest lag, s | Releases, s | Each store took, MB/s |
|---|--:|--:|---|--:|
| the replicas, if there are four | 4.6 million | 57, and rising | 9.7, 38 | 154 |
| the acceptors too, unless there are four replicas for each store (`b8b06bf9`) | 0 | 22, and 2 from 95 s on | 7.9, 8.2 | 232 |
| **the replicas up to 32 MiB/s each, and the acceptors the rest** (`8efa1b88`) | 0 | 6.4 | 4.7, 4.6 | 225 |

A further run of the third, for 90 s, had a lag of 21 s. Its stores lost 17% of their processors, and those of the second 19%, against 3% in the table's last run. So the lags do not tell the last two rules apart.
The second uses the acceptors on a quiet log too, and so fails the test that replicas spare them. Sharing by the lag was only reasoned about: nodes see the lag at different moments, so they would disagree on whose turn it is.
The chosen rule counts the segments since the last seam, which every node does alike, and needs no message.

At the peak it gives the acceptors two fifths of the segments if there are five replicas, and none if there are nine. On one set of machines, 40 s with it and without had the same p99 at the smaller hospitals, 81 ms.
An acceptor's node took 1.4 cores in place of 1.2.

The tick now looks at 28 neighbours at most. Its gain by itself was not measured.

## Left

A replica of four cores is still at its limit at 1.5 times the peak. Nothing slows the log while the lag grows, until the disks are full.
