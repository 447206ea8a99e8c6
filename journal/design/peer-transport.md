# Carrying frames between nodes

**Problem.** Votes must not wait behind 120 MB/s of payloads, a change of leader should cost about one message, and a
dead peer must neither hold memory nor receive old messages when it returns. All three come from the design; none was
first seen as a failure.

## One connection a lane and direction

Reasoned about, not measured:

| Option | For | Against |
|---|---|---|
| gRPC streams on one connection | a library | one TCP queue: a vote waits behind up to 4 MB of socket buffer, 35 ms at 120 MB/s |
| QUIC | streams that do not block each other | a large dependency, and more CPU a byte than kernel TCP |
| One two-way connection a lane | half the sockets | both sides may dial at once, and must agree which to keep |
| **One one-way connection a lane** | the sender alone decides when to redial | 6 sockets between two acceptors, 8 during backfill |

The three live lanes are dialled together on first use, and kept for five idle minutes. Otherwise a new leader's first
block to each acceptor would wait for three round trips of handshake.

A frame waits at most about a second for a connection, and a queue holds at most 64 MiB. The protocol resends what
matters, so reliable delivery here would only add a second mechanism.

## Buffers beneath TLS

`crypto/tls` makes a system call for each 16 KiB record, and the guess was that this would be a large part of the cost.
On loopback it is not. `BenchmarkLane`, 2.1 GB in frames of 256 KiB, both ends in one process, `GOGC=1500`,
`GOMAXPROCS=4`, four runs each in turn, on one 32-core virtual machine shared with other work:

| Buffers of 256 KiB | MB/s | CPU seconds, mean |
|---|---|---|
| none | 887 to 1,096 | 4.7 |
| for writes | 826 to 1,169 | 4.5 |
| for writes and reads | 861 to 984 | 4.7 |

The differences are within the noise. The read buffer was removed: its copy costs what it saves. The write buffer stays,
on the reasoning that a real network card gains more from large writes than loopback does. That is not measured.

With the default `GOGC` and this benchmark's tiny heap, the same runs took 7 to 9 CPU seconds. Every frame received is a
fresh allocation, so the collector's pace matters more than system calls do.

## Dead connections

Linux retransmits for about 15 minutes, with growing waits, before it fails a connection. After a partition heals, a
lane could stay silent for as long as the partition lasted. So a connection fails after 4 s without progress, by
keep-alives, `TCP_USER_TIMEOUT` and a write deadline. Heartbeats of our own would do the same portably, but need a timer
and a reply on every lane. The price is that a receiver that blocks for 4 s loses its connection and the frames in it.

Measured three times on the same machine, by taking loopback down for 15 s in a network namespace: busy and idle lanes
had both failed after 4.2 s, frames flowed 0.55 s after the link came back, and the oldest delivered was 1.0 s old.
That takes privileges, so in the test suite only the write deadline has a test of its own.
