# Fewer syncs and hand-offs

After [the first trials](processor-trials.md) the peak cost 0.95 of `0161e2d`'s processor time, and the target is 0.7. **It is now 0.86. The targets for the highest rate and the waits are missed too.**

A count of system calls showed that most threads were woken for a peer's message. Each pack had a sync of its own, and woke the core's goroutine twice.
HTTP/2 made three writes for each request of an append stream. On seventy machines, signatures were 13% of an acceptor's time, and SHA-256 15%.

Figures are from `kestrel-lab swap --rate 120000 --payload random`, on machines with 32 virtual AMD cores and one disk. *Cost* is the nodes' processor-seconds for a million appends.
Each table is from one machine, with its builds in turn. **Machines differ by up to 7%, and runs by 3%, which is as much as most changes gain.** No run had a wrong answer.

## Each by itself

Runs of 5 s with `--control`. The switches are in `7537d920`.

| Trial | Cost | Kept |
|---|---|---|
| none | 110, 109, 103 | |
| a busy holder's syncs are 3 ms apart | 100, 101, 99 | yes |
| the goroutine that brings or syncs a pack takes the core's turn | 102, 101, 104 | yes |
| an acceptor asks for the bodies that it lacks every 30 ms | 103, 106, 102 | yes; with an archive it asks for few |
| holders tell the leader every 3 ms, and the others every 10 or when a block needs it | 105, 108, 100 | no |
| tables of busy keys' multiples | 103, 100, 102 | no |
| two lanes of SHA-256 | 104, 99, 103 | no |
| all of those, and two smaller buffers | 88, 85, 87 | |

The median wait was 23 to 27 ms in all. A holder already spoke only every 3 ms, so the syncs between had gained nothing.
Telling the others later added 1.4 ms to the median of 35.5 on [the virtual bed](test-beds.md), and a second queue to the mempool.

These are on top of the three that were kept, the tables and the lanes. The first of each three runs was on a starved host. None was kept.

| Trial | Cost |
|---|---|
| none | 99, 95, 93 |
| holders tell the others later | 98, 93, 90 |
| sockets use raw system calls, and delay their acknowledgements | 98, 95, 91 |
| 32 MiB of recent bodies, not 192 | 101, 94, 93 |
| `GOMAXPROCS=3` | 92, 92, 90; the last two had worst seconds of 84 and 74 ms, against 62 and 51 |
| the kernel's timers have 300 µs of slack | 98, 93, 89 |
| votes go to the leader alone | 97, 91, 89 |

## An append stream without HTTP/2

The Go client now has an HTTP/1.1 connection upgraded, and sends the same call's bytes on it. Runs of 8 s with `--control`:

| Build | Cost | What is left out gains |
|---|---|--:|
| `0161e2d` | 114, 114, 112, 110 | |
| all | 95, 94, 91, 88 | |
| but with HTTP/2 | 100, 105, 94, 94 | 6% |
| but with no tables | 98, 97, 91, 93 | 3% |
| but with one lane | 96, 98, 91, 91 | 2% |

Two other ways were only reasoned about. A new path with frames of its own, like `/packs`, would need a second copy of the rights, limits and record of access.
HTTP/1.1 with chunks in both directions needs no upgrade, but an old node would wait for the body before it refused.

The price is a second handshake for each stream, and a second connection for 30 s. The first build drained the connection while the handler's goroutine still read it, and so stopped the simulator's clock.

## Our own cryptography stays out

It must gain 5% by itself.

- **The lanes** gain 2% on AMD. On an Intel Xeon they hashed 1,160 MB/s, and the standard library 1,205. `b325e4b0` removes them.
- **The tables** check a signature in 29 µs, against 73, with 67 keys in turn. The first table above suggests 5%, but builds that ran one straight after the other gave 3%.
  With `--clients 60` they gave 4%: 136, 133, 133 against 143, 139, 138. By arithmetic on the profiles from seventy machines they would save an acceptor 8% there, **which has not been measured**.
  They agreed with `crypto/ed25519` on keys and nonces of every small order, on encodings that are not canonical, and on 560,000 fuzzed inputs. No independent check has read them. `74d3cbb5` removes them.

Packs of 256 KiB gained 2% with sixty clients, which bears out the earlier guess that they suit only seven.

Two earlier prototypes were taken, and not timed again by themselves. A packer decodes entries outside its lock, which had given one client 5%.
A client hashes the shared steps of neighbouring paths once: paths were 8% of the load's profile at the highest rate.

## The whole

Each version has its own load generator and client, so the new stream is part of what is compared.

| | `0161e2d` | Now | Target |
|---|---|---|---|
| 12 s with a replacement: cost | 113, 110, 108 | 96, 95, 94 | 0.7 times: **missed** |
| … median, ms | 22.0, 22.0, 21.4 | 23.3, 23.7, 23.4 | 13.5: **missed** |
| … worst second's p99, ms | 55, 55, 59 | 56, 58, 66 | 36 to 48: **missed** |
| … a fresh read's p99, ms | 21, 27, 27 | 34, 33, 41 | |
| highest rate, thousands | 262, 259, 241 | 264, 251, 238 | 1.3 times: **missed** |
| … with the folders in memory | 256, 327, 333 | 330, 350, 344 | |

With sixty clients the gain is small: on another machine `0161e2d` cost 145, 143 and 145, against the 143, 139 and 138 above. We did not find out why.

## What is left

- **The highest rate here is the one disk's.** Seven nodes write 2 GB/s to it at 255,000 a second. In memory both versions go a third faster.
- **Of the median, 8 ms are that disk:** it was 24 and 25, and 17 in memory. An append waits for four syncs in turn: the holder's, the voter's, its node's and its client's.
  By arithmetic about 10 ms are waits for the next request, pack, sync and block. Shortening those raises the cost.
- **About 62 of the cost goes by the entry**, since that is the cost at the highest rate. A fifth of that is SHA-256, and the signed format has each holder hash every byte twice.
  To reach 77, the other 33 would have to be halved. Nothing that we removed from them was worth over 8.
- One client stays near 200,000 a second with either transport. That is about what a key's limit on bytes allows.
- Full blocks still wait for `blockEvery`, and `maxPendingRuns` is as it was. By arithmetic neither binds before this disk does.
