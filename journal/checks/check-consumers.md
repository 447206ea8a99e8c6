# An independent check of consumers

It tried [the promises](../../docs/use/consumers.md#what-it-promises), and read the Go and Python instances, the sinks and their tests.

## Found

| Fault | Shown by | Now |
|---|---|---|
| A lookup that a growing index cut short made a consumer a new one | Real nodes whose indexes were deleted, built to delay the backfill by 60 s. Restarted with a later `--from`, it delivered 15 of the 1,000 that it owed | With lookups that wait for a growing index, 1,000. Python's always waited |
| So did an index that will never reach the last record, in Python too. A running instance ignored such a gap | `retain_entries = 300`: it began again at 0, and repeated all 50 that it had delivered | It reads the log where the lookup does not reach. Go and Python each delivered just the 1,000 owed |
| Retries went before new entries, so a few keys that were slowly refused stopped their shard for good | Five keys, at 3 s for each refusal, on the virtual clock | New entries get as much time as a refusal took |
| Any writer can stop a shard with 64 keys that the sink refuses | `TestKnownBugRefusedEntriesCanStopAConsumer` | Open. Nothing is lost, and the lag shows it |
| `TestALookupEndsWithItsLink`, which is older, could take a goroutine of the package's own cluster for a leak | Twice, as the first test to run | It ignores that goroutine, which `TestMain` still checks |

The first fault did not show when the hospital's node also got an empty disk, probably because on so short a log it indexed from the start.
The reading stops at `--from`, or a new consumer would read the whole archive to learn that it is new.

## Under faults

Five acceptors, and twelve keys of uneven load. Two Go instances and one of Python shared a webhook that failed 3% of posts, and two more fed kfake, read by kcat.
Nine instances were killed and nine paused, an acceptor was restarted, and the hospital's node came back with an empty disk. One run each:

| Nodes | Orders | Missed | Out of order | Repeats: webhook | Repeats: Kafka |
|---|--:|--:|--:|--:|--:|
| `0161e2d` | 9,610 | 0 | 0 | 286 | 0 |
| this program | 13,063 | 0 | 0 | 361 | 0 |

Two earlier runs were void, since they were given the same folder by mistake. The HL7 sink was read, and not run under these faults.

The work changed one older test, by adding the origin to a private key that the test plants. It is as strict.
