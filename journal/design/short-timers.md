# Short timers, for a cluster in one room

## The problem

An append under load passes five timers, each of which gathers work so that it costs less. Between sites the round trips hide them. In one room with quick disks they are much of the wait.
A prototype that shortened all five cut the wait, and raised every node's processor time. That is a real trade, so it is a setting, and off by default.

## The choice

There is one setting, `short_timers` under `[link]`, and not one for each timer: an operator cannot weigh them apart, and each would double what must be tested. It changes no message, so nodes may differ.

| Timer | Usual | Short |
|---|--:|--:|
| a packer's step between small packs | 6 ms | 2 ms |
| between a busy pack store's syncs | 3 ms | 0.5 ms |
| between a busy holder's messages | 3 ms | 0.5 ms |
| between a busy leader's blocks | 8 ms | 4 ms |

Two parts of the prototype were left out, so its gain is not this setting's.

- Blocks 2 ms apart. The size of the evidence, and the time for which a pack may be listed, rest on at most 250 blocks a second.
- The Go client's 2.5 ms between requests. A client does not read a node's settings, so that would need a second setting, or a new field in the API.

## What was checked

Tests on fake clocks count the blocks, syncs and messages, and check the packer's step. `kestrel-lab swap --short-timers` sets it at every node.

On one quiet machine, at 40,000 appends a second with data in memory, three runs of each took turns:

| | Median, ms | p99, ms | The nodes' µs for an append |
|---|---|---|---|
| off | 15.7, 15.8, 15.6 | 24.1, 24.1, 23.8 | 216, 215, 213 |
| on | 10.7, 10.6, 10.6 | 17.0, 15.8, 16.3 | 318, 323, 308 |
