# The promises, an eleventh time: protocol 7, consumers and a live upgrade

An independent check ran `outside/run` with the new seed 9203, on 7ea157e7. Other work kept the machine's load between 70 and 400, and no time limit was missed for that.

| Run | Appends | Verdict |
|---|--:|---|
| the 16 default scenarios, unchanged | 942,288 | 40 promises held, and none broke |
| the new scenario `consumers` | 52,320 | none broke. Instances were killed or paused 27 times, and 10,519 repeats had their first ids |
| `anchors`, `revocations`, `moves`, `gateways`, `failing-reads`, `far-apart`, `all-moved` | 199,991 | **57 broke in `moves`** |
| `clocks`, `clocks-running` | 74,974 | none broke |
| `recoveries.py` | | 42 held. The era from an old disk took over 10 s to become healthy, and 39 s to be read back, where the others took 3. The cause is not known |

Protocol 7 needed no change to the harness. On 21afcb8f, `races` and `consumers` were run again, and broke nothing.

## The Python client refused a node that had moved

A Python append had no answer from second 23 to the end, at 106, though its own replica never moved. The first guess was that a replica lists stale addresses. With the client's log on, two more runs broke in the same way, and showed that the lists were right.

The client checked host names, which [the design](../design/enrolment.md) says that only curl and the like do. So it refused each acceptor that had moved and kept its certificate.
With one acceptor left, too few could say that its replica was a member. Lookups and `resume` need that, and so does a writer that is given no link.

It now checks the root, the dates and the role, as the Go client does. `python/tests/test_identity.py` failed before. With the fix, `moves` and `blackout` pass on the same seed.

## A live upgrade

`outside/upgrade.py` had `0161e2d` found five acceptors, two spares and a replica, with an archive and 2 MB of retention. That program's writers, follower and HL7 bridge ran throughout.

| Step | Result |
|---|---|
| nine restarts, one of them back to the old program | healthy within 1.8 s of each |
| a replacement while mixed; another after the switch | released in 0.65 s; 0.76 s |
| `upgrade 7` with one old acceptor; the old program after the switch | refused; exit code 2 |
| 77,610 entries in 27,584 blocks, with old headers sealed | the same at each node, for the follower, and from the archive with either program |
| 14 receipts of the old program; resends of HL7 orders; lookups; an audit | all right |
| by hand, a restore of that log from its archive alone | 5 s, and no entry lost |

The first attempt stopped at the switch, since a `dev` cluster has an operator of only one hospital. The runbook now says so.

## Not checked from outside

A consumer's 5 s of failover, its fence, Kafka, and promises 69 to 71 on a log of great age. No scenario declares a gap or lets a request lapse.
