# A resend on a slow link was never answered

**Found by** an independent check of the core (Q04).

**How it showed.** At 1 Mbit/s, `kestrel append` with 1,000 lines that had landed before got no position, run after run. With round trips of 3 s, one line was enough.

**Cause.** One call of the duplicate lookup had a fixed 3 s. Its answer may have 512 KiB or more. A late one was thrown away, and asked for again with the same 3 s.

**Fix.** `ask.Limit` is a timeout that does not cut off an answer while that arrives at 8 KiB a second or more.
Only a request that was made in time counts, so a node cannot put the limit off with one useless answer after another.
A far path brings no bytes to judge by, so the entries of a call that runs out of time also get twice as long, up to 96 s.
That time belongs to the entries. One for each acceptor would have grown for a silent liar, and delayed every later resend.

A node's HTTP/2 ping to an acceptor had 3 s, which a round trip of 3 s cannot meet. It has 10 s.

**Cost.** A liar that sends slowly can hold one call for eight times its timeout, 24 s at first. A node finds a dead connection to an acceptor in 13 s instead of 6; forwarded calls do not wait for that.

**Tests.** `TestAResendIsAnsweredThoughEveryLookupOutlastsTheFirstTry`, `TestALimitWaitsForAnAnswerThatIsArriving`, `TestNeitherATrickleNorOneAnswerAfterAnotherPutsALimitOff`.
