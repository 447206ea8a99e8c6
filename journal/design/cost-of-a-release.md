# What a safe release costs

**Superseded** by [two stores](two-stores.md): a release reads nothing.

## The problem

A leaver is now kept until [what it alone holds has been read back](../bugs/archive/bug-dead-leaver-was-released-unread.md), and until [most acceptors have restocked](../bugs/archive/bug-swaps-left-the-archive-as-the-only-copy.md).
`0a5b7b2` waited for neither. Promise 69 gives a release 10 s at any age, so the cost had to be measured.

## Method

`kestrel-lab age --acceptors 3 --spares 3 --charters 2 --writers 10 --retain 8388608 --archive file://…`, of `0a5b7b2`, made logs of 3,000 and 300,000 blocks at protocol 7.
The acceptors hold all of the first. Of the second they hold the last 4,800 blocks, and its archive takes 746 MB on disk.
Each run starts a fresh copy with `kestrel dev up`, and makes three replacements with no load. Before each it waits until the status is healthy, and no node is restocking.

1. A running follower is replaced.
2. A follower is stopped, and replaced.
3. A follower is stopped, and replaced together with the leader. So the new leader has not heard it in its last seat.

The time is the command's `released_ms`. Reads are the sizes of the archive's files that any node opened for reading meanwhile, by inotify, without the marker.
All nodes ran on four cores of **a shared machine**, whose load average was 90 to 360. Each list has one value for each of two runs, alternately with the other program.

## Results

These were taken while the leader still believed a dead leaver's last heartbeat. It no longer does, so the second step now reads the whole archive, as the third does. That step has not been measured again.

| Blocks | The leaver | Seconds: `0a5b7b2` | Now | MB read: `0a5b7b2` | Now |
|--:|---|--:|--:|--:|--:|
| 3,000 | runs | 0.3, 0.4 | 0.4, 0.6 | 4, 4 | 4, 4 |
| 3,000 | is down | 0.7, 2.3 | 0.5, 0.5 | 4, 5 | 4, 5 |
| 3,000 | is down, and the leader goes too | 0.5, 0.4 | 1.8, 3.6 | 9, 9 | 18, 27 |
| 300,000 | runs | 3.6, 0.8 | 3.8, 0.8 | 27, 33 | 41, 33 |
| 300,000 | is down | 0.6, 0.6 | 5.3, 5.1 | 16, 17 | 97, 280 |
| 300,000 | is down, and the leader goes too | 0.7, 0.8 | **12.1, 12.4** | 32, 42 | 669, 723 |

The reads include the newcomers' restocking, and whatever the nodes read in the background. On the large log that was 7 to 55 MB/s with either program, just before the first replacement.
So the fifth row's reads may be mostly background, over a longer wait. They were not told apart.

## What follows

- A running leaver with the same retention as the rest costs nothing that these runs can show.
- **Promise 69 is missed** for a leaver that died in its seat, once the acceptors no longer hold the whole log. The leader reads the whole archive, so the time grows with the log, and a large one needs a waiver or patience.

The costs are kept, since the other choice lost acknowledged entries. A remote store, a log under load and a leaver that retains more than the rest were not measured.
