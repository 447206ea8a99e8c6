# An audit is clean only if hashes join its commits

**The problem.** In 3,000 random forks a reader held one commit of a lost branch, and the log gave its charters and its head. Charters named a liar in 2,910.
The other 90 were called **clean**. Both blocks were of one round and at different heights, and the auditor asked only whether they excluded each other.

**The rule.** Each committed block must be named, through `parent` and `skip` hashes, by a higher committed block. Otherwise the report has a break, and is undecided.
A majority's votes with no header are unjudged too. `TestChartersAndOneHeaderAttributeEveryFork` now gives 90 undecided, each naming the lost commit, and none clean.

| Option | Result |
|---|---|
| Require every header between two commits | Rejected. A descent has a few dozen, and clients already rely on it |
| Pass receipts of different heights, as before | Rejected. An honest leader and one with two chains leave the same receipts |
| With a profile, read a whole node to mend breaks | Rejected. On an old log that takes the whole `--source-timeout` |
| **With a profile, ask `Head` for the descents** | Chosen. One call for eight breaks, and no new message |

**A wrong guess.** Honest sources were expected to stay clean. On real nodes under load, live nodes and data folders did, with receipts and kept folders beside them.
A reader's own `--evidence` file did not: three empty blocks lay between its last page and the head. The client had been sent those headers, and had not saved them. It now does.
`--to-block` made a break of its own, below the next charter's base, which is left out. Live nodes are read last, so that a running client's folder is not ahead of them.

**Cost.** Honest receipts alone, with no profile, are now usually undecided.
