# Two liars could vouch for both stores, across a new deal

**Found by** reasoning, when [the pairs of hospitals were first dealt](../../design/two-stores.md#checkers-of-their-own) to the stores.
Adding a store moves some pairs, and so does a change of hospitals while there are fewer than six for each store. Two corrupt hospitals could vouch for a block
in one store, and again in the other once their pair had moved. The nodes then dropped a block that no store had. The same held for the objects that are no segments.

| Option | |
|---|---|
| Record the pair with each run | each segment has another pair, so the log's 1,024 runs would last a minute |
| Each acceptor reads for itself what is older than the deal | seven readings of a whole backlog, or of a whole new store |
| Each acceptor notes for itself when the deal changed | a restart forgets it, so every restart would be a new deal |
| Pairs stay enough above all that any store has | a finding that was witnessed under the old deal may be committed under the new, so all those in flight would have to be void. One liar could then stop the archive, by changing its replica's node info |
| The log records where the deal began, and a lower block takes three hospitals | built first. Each replacement across hospitals then has the backlog read once more. In `capped-stores` the greatest lag went from 6.9 s to 11.3, where 10 are allowed |
| **The same, and the log keeps the deal before, whose pairs still count for its blocks** | a replacement costs no reading. A segment that spans both deals takes a pair of both, or else three hospitals |

The last gives a simple invariant: a pair counts for a block only under the deal that was in force at that block. So a finding in flight, or an acceptor that lags, needs no rule of its own.
It did need two guards. An acceptor ignores a word on blocks that it has not committed, and an uploader never uses last tick's deal with this tick's blocks.

- A replacement within a hospital begins no deal, and nor does any change of members among six hospitals for each store. The steady peak reads each block back once in each store, as before.
- A new store is filled with two readings of each byte, and not one. So is a wiped one, below the last two deals. The two readers work side by side, so a lot takes no longer where the link has room.
- Those blocks wait while archivers of only two hospitals are up. With under four hospitals the stores share their pairs, the status says so, and nothing has changed.

The simulator now lets two liars live through swaps of hospitals and added stores, and repeat their lie after each new deal. They also stall the uploads around a swap, since a false word is otherwise made true within a second. It catches the old rule as a planted bug.
The new draws also showed a gap in the model, at seed 827: it wiped a log's only store before that had a block, and had no operator to run `kestrel archive mark`. It now has one.
