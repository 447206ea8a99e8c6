# Ordinary operating troubles

Each of these was taken from other projects' bug reports, and shown on release 55d34d04 with real processes. Names and addresses are in [one-dialer.md](one-dialer.md).

## Connections that are dead, idle or too many

| Trouble | It cost | Now | Not chosen |
|---|---|---|---|
| A firewall forgets a Python client's connections | An append failed after 30 s, having tried up to 16 of them in turn | A timeout on a reused connection closes every idle one | Closing only that node's: each other node would still cost a timeout. Keep-alive probes: they take minutes by default |
| An HL7 sender never closes its connections | The bridge reset every new one, in silence | The machine with the most gives up its longest idle one | An idle timeout: sound senders keep one connection open for days. A limit for each machine: an engine may front a whole hospital |
| 1,100 idle connections at a node that may open 1,024 files | The node stopped voting, and blamed its disk | Every port's bound is a share of the limit, and together they are half. An open that finds no descriptor is repeated for 15 s | Refusing to start under a low limit: a small node works well there |

A failed open loses nothing, unlike a failed sync, so it may be repeated. If the shortage lasts, the store still stops, and names the limit.

## Output that no one reads

A follower whose log pipe was full hung at its next line, with `/healthz` at 200, and one more restart stopped the log. A pipe whose reader had ended killed two followers at once.
Each long-running command now calls `cli.Service`, which puts a queue of 1 MiB before both outputs.

- The queue is beneath the logger, so it also covers lines of progress and the last error.
- A line is waited for, up to 2 ms, only while the queue is empty. With no wait, a crash could lose the line that explains it.
- Non-blocking pipes were not chosen: the flag is shared with every other process that has the pipe, and does nothing for a file on a hung disk.
- The watcher's alarm counts as told only once it is written, so it waits for the queue, up to a second.
- SIGHUP could have meant a stop in good order everywhere. But what rotates logs sends it to all nodes at the same hour. So it stops only a program that has a terminal.

## Files that are renewed

The HL7 bridge showed its expired certificate until it was restarted. `textfile.Renewed` reads the files again when they are used, at most once a second, and compares their text.
Times of change would miss a swapped link, as in a Kubernetes secret. A certificate and its key are renamed one after the other, so a pair that does not fit leaves the old one in use.

## A passing fault that exited 2

The units never restart after code 2. A consumer gave it for any error of its topic, even `LEADER_NOT_AVAILABLE`. An unknown topic now gives 1 too, since a broker that is starting says the same of one that exists.
For every service, an error of the system that waiting can cure, such as `EIO` on a profile, also gives 1.

## A container's limits

Setting `GOMAXPROCS` to 8 turned off Go's regard for a limit on processor time, and nothing read the limit on memory. A node now leaves a lower limit to Go, and takes seven eighths of its control group's memory at most.
The clients' reserves do not shrink below those of 2 GiB, so a smaller container gets a warning. The eighth for socket buffers is a guess. The files of control groups are faked in the tests, and no real one was tried.

## In detail, at protocol version 9

### The log's time, and wrong clocks

**Fresh reads.** A node puts its readers' nonces under a Merkle root, the barrier, and sends that to the leader. It answers once a
header that holds the barrier is committed. Everything acknowledged earlier is then in that block or below it. There are no clocks or leases,
so a paused, cut-off or released node cannot answer. Each node has one place for a barrier in the leader's queue, and barriers never wait behind appends.

**Time.** A block's time is its leader's clock, or its parent's time if that is later. If most acceptors' clocks are all over 5 s ahead of the leader's, or all as far behind, and within a day of it, the leader uses the nearest of theirs.
A leader whose clock is over a day ahead of most acceptors' uses theirs, and goes by the live ones if they are a majority. A node holds no uncertified block, and backs no
candidate, that is more than a day ahead of its own clock, unless it already holds a block of that time, or a majority of the acceptors have shown it that time at once. So a corrupt leader can make the log's time stand still for a day at most.
Heartbeats carry clocks. A node whose clock is over a day behind those of a majority of the acceptors, or as far ahead, says so, and neither stands for election nor goes on leading.
It still votes, and may be given a seat, since its clock may be the only right one.
A replica hears no heartbeats. If its last block seems a day old it asks for a fresh one, and compares its clock with that.
While a member's clock is a day from the leader's, the cluster is not healthy, and that member counts as a failure.
