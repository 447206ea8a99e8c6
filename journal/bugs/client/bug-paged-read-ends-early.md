# A paged read ended early at a gateway that moved

**How it showed.** One independent tester suspected it by reading, and another showed it on real nodes. Only the first page was fresh. `end` then fell from 30 to 5, and the read ended with 10 entries of 30.

**Cause.** Each page gives the end that its own acceptor knows, and the gateway had moved to one that was behind.

**Fix.** On a page from any position but 0, a gateway gives no `end` below the highest block of that era which it has verified. It keeps that block on its disk.
If its acceptor has nothing to send below that end, it waits a second for that acceptor, and then asks another.
Any node that is asked to read from beyond its own end, and not to follow, first makes sure that its end is fresh.

**Tests.** `TestAPagedReadDoesNotEndEarlyAtAGatewayThatMoves` and `TestANodeThatIsBehindItsReaderDoesNotEndTheRead`. Each fails without its part of the fix.

**Cost.** A read from beyond a node's end now takes a trip through the log, and fails with no quorum.
A gateway's page fails, with "try again", while no acceptor in its reach has an entry that the gateway knows of.

**A reader that changes nodes itself** must keep the highest `end`, as the Go client does and [the guide](../../../docs/use/api.md) now says.
A node that has reached `from` cannot tell that another gave a higher end. It could only make every last page fresh, and then no read would end without a quorum.
