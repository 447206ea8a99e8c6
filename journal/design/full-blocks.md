# Full blocks leave at once

## The problem

A leader waited for the last block's certificate, or for 10 ms, and longer where certificates are slow. That lets packs share a block. But a block is full from 4 MiB on, so between sites
the wait bounded the log at about 400 MB/s, and at less over longer round trips. This is arithmetic: no run had reached it.

## The choice

After a full block, the next does not wait for a certificate. It keeps the least gap of 4 ms, and the bounds on uncertified blocks and bytes.

- Dropping the least gap too was rejected. The size of the evidence, and the time for which a pack may be listed, rest on at most 250 blocks a second.
- Asking the mempool whether a whole block's worth waits would be more exact, but needs a pass over the offers at every step. The cost of the simpler rule is one early block with room, after each run of full ones.

## Counts

Blocks a second that the pace allows, from `TestOnlyABlockWithRoomMakesTheNextWaitForItsCertificate`. A full block used to wait as one with room does, except on the first row.

| A certificate takes | Blocks with room | Full blocks |
|---|--:|--:|
| 1 ms | 125 | 250 |
| 60 ms | 100 | 250 |
| 200 ms | 40 | 250 |

The bound on uncertified weight may allow fewer. No cluster's rate was measured.
