# An independent check of lapses, places and the limit on memory

Real processes on four busy cores, one run each.

## Found and fixed

- **A lapse could give roles to the wrong member.** It chose whoever last gave way to the newcomer. Until its release, that could be a newcomer that an operator had replaced or cancelled.
  It now follows successors forward from the leavers that have seats.
- **A lapse could turn a replacement into a removal.** After `n1=n4`, `n4=n5` and `n2=n4`, nothing says that n5 stands for n1, so n5 lapsed as if added. Such a lapse is now refused, and waits for an operator.
  Both were found by reading, and are shown by tests of the state.
- **Reads were cut off with no reason.** At 2 GiB, 2 of 8 lookups and 23 of 40 receipts of 1 MiB entries, asked at once by one key, ended in an HTTP/2 error. A read in JSON is now told busy.

## Left

- Two hospitals can fill a common part of the memory, and so keep out a third's calls that exceed its reserve. `0161e2d` kept hospitals apart, with no bound on their sum. Shown on the accounts only.
- A sound `member replace` behind a dead newcomer exits with 75 after its default 10 s, and the lapse comes at 15. Repeating it, or a longer timeout, sees it through.
- Swaps of one command do not count as holding each other up, so a dead newcomer holds its own command's other swaps for the hour.
- By reasoning, two liars that stay and win every election in turn can run out the 45 s, and have a third's replacement lapse. They could stall it before. Name all three in the request.

## What held

| Trial | Result |
|---|---|
| a dead newcomer beside a sound replacement: replaced, added, chained, with a dead leaver, with a revoked one | the sound one switched after 15 to 18 s, and the other's watcher failed. A revoked leaver gets its roles back, and the status says so. Every order was read back once, in order |
| a cancellation while an addition waits | the addition ended at once |
| six clients for a key's four streams, with 20 connections and with 9; both programs; own node, no node, and tied to another hospital's | 360 orders, each once, at the acknowledged position. Longest wait 3.6 s, and 8.7 s for a tied client of `0161e2d` |
| a key revoked at a gateway-only node | new calls were refused at once, and open streams within 0.9 s. Another key went on |
| at 4 GiB, at once: 20 JSON appends of 1 MiB, 100 pages, 16 lookups, 40 receipts, 12 whole reads | none refused, as with `0161e2d` |

## Changed tests

Each is as strict as before. `dateABlockByWrongClocks` swaps its nodes in two of its three stories, and the limit still shows. The third, which remembers the first leader, does not swap.
The attack `streams` still does harm without its fix: 1,376 MiB against 162. No test of the state pins an encoding at version 7. The simulator's stories now run at 7, and version 6 has only the storms before a switch.
