# A key with no seat stopped the log with forged yields

**How it showed.** A released key, or a replica, said that it led and was ahead. Each acceptor fetched from it, and was sent 240,000 unsigned yields, again and again. The consensus loop verified every one.

**Cause.** The chain looked for lies in all of a message, and went on after a forgery. One fetch let any number of answers in for a minute, and nobody paid for the loop's time.

**Fix.** The chain stops at the first forged or invalid thing in a message, and compares at most 256 yields and 2,048 proposals of it. An unseated node has one answer for each fetch, and one
in the loop at a time. Answers that bring nothing are held to a tenth of the loop's time.

**Tests.** `TestNothingIsCheckedAfterAForgery` in `internal/consensus/chain`; `TestAnUnseatedNodeHasOneAnswerForEachFetch` and `TestAnUnseatedNodePaysOnlyForBlocksThatBringNothing` in `internal/node`.

**Cost.** A lie that is shown only after a forgery, or deep in a long message, is not reported by that message. The loop still hashes one whole answer, which for the largest frame is a pause of up to a second or so.
