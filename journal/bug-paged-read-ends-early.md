# A paged read ends early at a gateway that moves (open)

**How it showed.** One independent tester suspected it by reading, and another showed it on real nodes. Only the first page was fresh. `end` then fell from 30 to 5, and the read ended with 10 entries of 30.

**Cause.** Each page gives the end that its own acceptor knows, and the gateway had moved to one that was behind.

**Test.** `TestKnownBugAPagedReadEndsEarlyAtAGatewayThatMoves`. No fix has been tried. The gateway could give no end below the highest that it has verified.
