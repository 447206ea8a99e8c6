# With `--node`, one node could call an operator's command done, and keep it

**How it showed.** The threat model admitted it. A node that reports a revocation as done, and hands it to no one, made `Revoke` succeed. It could then use the signed request at any time in the next 65,536 blocks.

**The cause.** A client that was tied to a node gave commands to that node alone, and took its word.

**The fix.** A signed command goes to every acceptor and needs the word of two, whatever node is named.

**The test.** `TestANamedNodeCannotCallACommandDoneAndKeepIt`.

**The cost.** An operator must reach two acceptors or matchmakers. One that reaches only a replica can no longer change the members through it, and signs nothing.
The fork attacks gave each side its own replacement through a tied client. They now call that node's API themselves.

**An independent check** got the same result once the founders had gone. A node that listed none of the other acceptors made the cluster look too small to need two words.
The verified charter now says how many acceptors there are (`TestANodeThatHidesTheOtherAcceptorsCannotCallACommandDone`).

**What was left.** A request had no date, so it [outlived its operator's certificate](../keys/bug-request-outlives-certificate.md).
