# A lying leader's longer branch stopped every election

**How it showed.** [Late votes for a ghost](../../design/shorter-waits.md#late-votes-for-a-ghost) left the log standing in half of the runs of an attack. The acceptors had voted for one block,
held a longer branch beside it, and then committed the block. Every promise named the top of that branch, which no round can build on. It was filed as a limit, and no one had shown that it was one.

| Option | Result |
|---|---|
| The candidate passes over a tip that conflicts with a commit | Impossible. Rule C5 allows no promise above the base, and every verifier checks that. Nor can a candidate tell whether the tip had a vote, and so may be certified |
| An acceptor holds no block that conflicts with its vote | Not built. Before the commit, an honest candidate may build on that branch, and the acceptor must then hold it |
| **The acceptor names less** | Chosen. A promise says "I never voted above this tip", and we had always named the highest block held |

**The rule.** If a node's tip is above its committed block, and is not held as a descendant of it, its present seat names the higher of its last vote and the committed block.
An earlier seat still names the tip, since the disk does not say which blocks had a vote. No format changes, so this holds at versions 6 and 7.

**Why it is safe.** Paxos needs only that a promise covers its seat's votes. A seat ends with its process, so its last vote is known exactly, and its votes only rise.
Of the six offences only *hidden vote* has a promise in it, and that pairs it with a vote of the same seat. So two promises never convict, even if the later names less.
The argument for old disks is about recalled promises, which are unchanged.

**What is left cannot be avoided.** Of 2f + 1 acceptors, let f honest ones vote for the rival. The liar's own vote then certifies it, so the log has forked, though no honest node has been shown that.
With fewer, the other honest seats are a majority, and elect. If some of those are down or have restarted, no quorum can show that the rival lacked the votes, and the log waits for them or for a recovery.

**Tests.** `TestALongerRivalBranchStopsNoElection` has three, five and seven acceptors, and every count of rival votes below f. `TestLimitACertifiableRivalBranchStopsElections` has f,
and fails if a promise goes below the last vote. The attack `ghost-unanimous` has its short cut again.
