# Ordinary operating troubles

Each of these was taken from other projects' bug reports, and shown on release 55d34d04 with real processes. Names and addresses are in [one-dialer.md](one-dialer.md).

## Connections that are dead, idle or too many

| Trouble | It cost | Now | Not chosen |
|---|---|---|---|
| A firewall forgets a Python client's connections | An append failed after 30 s, having tried up to 16 of them in turn | A timeout on a reused connection closes every idle one | Closing only that node's: each other node would still cost a timeout. Keep-alive probes: they take minutes by default |
| An HL7 sender never closes its connections | The bridge reset every new one, in silence | The machine with the most gives up its longest idle one | An idle timeout: sound senders keep one connection open for days. A limit for each machine: an engine may front a whole hospital |
| 1,100 idle connections at a node that may open 1,024 files | The node stopped voting, and blamed its disk | Every port's bound is a share of the limit, and together they are half. An open that finds no descriptor is repeated for 15 s | Refusing to start under a low limit: a small node works well there |

A failed open loses nothing, unlike a failed sync, so it may be repeated. If the shortage lasts, the store still stops, and names the limit.
