# One key could fill a node's or a client's memory, in four ways

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A replica, even when shut out, added 1 GiB to an acceptor in 18 s, for good | Each padding of a passed-on certificate was remembered | Remember only the hash of the signed part | `TestPaddingsOfOneCertificateAreRememberedOnce` |
| A former leader added 570 MiB in 21 s, for good, by reports that were refused | An exhibit's charters were kept before its commits were checked | Check on a branch. Keep what a certified block rests on, and the first charter of a round | `TestAnExhibitLeavesNoCharterThatNoCertifiedBlockRestsOn` |
| One writer took an acceptor to 2.7 GiB | HTTP/2 took in the bodies of calls that were waiting out a debt, and they were not counted | A call that must wait has its body read and counted first | `TestTheBodiesOfCallsThatWaitAreLimited` |
| One answer of 32 MiB took a client to 2.6 GiB | Only requests had their fields counted | Clients and nodes weigh an answer, nested parts too, before they decode it | `TestAnAnswerThatWouldSwellIsNotDecoded` |

**The cost.** A passed-on call parses its certificate each time. An exhibit's new charters are verified twice. A key in debt is told that the node is busy once 32 MiB of its bodies wait. Each answer is walked once more.

**A failed attempt.** Keeping only the charters that a certified block rests on lost those in which an old fork's lines part, below an anchor. So an exhibit that brings a new anchor is kept whole; only the root key makes anchors.

**What is left.** An answer may still have 256 MiB, whatever the call, and is held a few times over while it is read.

**A fifth way, from an independent check.** A parent could name 31 made-up acceptors in each reply, and its child kept them all for good. Now a parent may bring in 248 keys
that neither the log nor the roster bears out, and its lists of further ones are ignored (`TestAParentCannotFillTheAddressBookWithMadeUpAcceptors`).
