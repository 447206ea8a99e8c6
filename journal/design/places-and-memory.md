# Places for clients, and one limit on a node's memory

## The problem

A hospital had 128 streams at a node, shared by its clients and its node's packer. 140 idle clients locked a restarted node out (T1), and a dead machine's
streams refused its successor for 556 s (T3). The count was low because it stood in for memory: HTTP/2 holds 4 MiB for a stream that is pushed back.
Nothing bounded the sum over hospitals.

## What was chosen

- **Count the memory.** The socket counts what has arrived since a stream last had nothing to read, and stops reading past the limit. An idle stream then
  costs only its goroutines, so the count rose to 5,120. Smaller windows were not built: they would not carry the peak.
- **A pool for each use, with reserves.** In one undivided pool, bytes that wait behind a message could take the room that the message needs.
- **Nodes apart from clients. Idle places yield on demand.** Closing every idle stream was not built: each later order would pay for a handshake.
- **`TCP_USER_TIMEOUT` on streams only.** It needs nothing of old clients. On every connection it would cut slow readers off early.
- **Go's limit follows live memory**, from 768 MiB up to seven eighths of the setting.
- **Ping a slow upstream.** A shorter timeout would repeat every call at every acceptor just when the log is slow.
- **A client's key gets 64 MiB a second.** Nodes and `dev` clusters keep 256.

## Measured

Nodes and clients shared four cores of a busy machine. One run each, unless it says otherwise.

| Trial | Result |
|---|---|
| T1, twice | JSON has its receipt 0.3 and 0.6 s after the node's start |
| T3, three times | every successor is answered. Connections to the dead machine: 75 after 9 s, 38 after 13 s. Those with no stream wait for HTTP/2's ping |
| JSON append, three of seven paused, seven rounds | 183 to 273 ms, at a replica and at a gateway-only node. It was 3.3 s |
| fresh JSON read, the same | 186 to 276 ms at a gateway-only node; 182 to 1,086 ms at a replica |
| 170,000 a second for 60 s, of which the log took 65,900 | longest gap 0.42 s. A light writer waited up to 1.6 s, and 17 ms in the first whole second after the backlog. Healthy after 0.63 s |
| 600 clients under one key, an order every 10 s | longest wait 43 ms with the node up, 3.1 s as it is killed, 45 ms once it is back |
| 59 hospitals flood a node that has 2 GiB | stalled readers, unfinished and oversized requests and stuffed streams, for 23 s: it peaked at 996 MiB. Honest waits were at most 71 ms in Go, 146 in JSON, and 98 for a read |

## What failed

- **Reserves in proportion to the setting.** At 1 GiB the flooded node peaked at 830 MiB, but a reserve was less than a page, and an honest reader was told busy after 25 s.
  Reserves are now fixed, and the least setting is 2 GiB.
- **2,000 clients on those four cores.** The status named no refusal, no node passed 600 MiB, and JSON was answered within 186 ms of the node's return. But the cores were full, and Go
  clients waited 10 s at the median and 107 s at worst, in the last of three runs. 1,000 clients alone take about three cores, much of it for each one's two questions a second.
  Once calls time out, TLS handshakes take a third of the time and keep it so.
  The first guess was the idle timers, 50 a second in a client and 40 for a stream. They now rest, which did not cure it. Fewer questions from idle clients, and a backoff on new connections, are untried.
