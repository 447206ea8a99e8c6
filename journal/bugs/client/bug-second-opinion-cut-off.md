# A gateway on a slow path never got a second hospital's word

**Found by** an independent check of the core (Q03, Q05).

**How it showed.** With round trips or syncs of 1.2 s, `LastSequence` always failed at a gateway. At 1.6 Mbit/s, so did every lookup of a history of 1 MB.

**Cause.** The gateway asked the other acceptors one at a time, and ended each try after 1 s, or 4 s for a lookup. One number served both to pass over a silent acceptor and to give up.
Refusals, duplicate lookups and `bearOutAfter` had the same loop.

**Fix.** All five use `opinions`. The short time only starts the next try. A try goes on for as long as the first hospital's could, and beyond that [while its answer arrives](bug-slow-duplicate-lookup.md). So does the first hospital's.
While an answer arrives, further tries come ever more seldom, since they divide the link.

Reading found a like limit at every node: a whole request, or a whole answer, had 30 s. Each 256 KiB has that.

**Cost.** With every other acceptor silent, the call fails after 10 s, or 25 s for a read, instead of 1 or 4 s for each acceptor.

**Tests.** `TestAFarGatewayGivesTheLastSequence`, `TestAGatewayOnAThinLinkGivesALargeHistory`, `TestALongRequestThatKeepsComingIsNotCutOff`, `TestALongAnswerHasTimeForEachPiece`.
