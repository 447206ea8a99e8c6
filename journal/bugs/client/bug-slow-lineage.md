# A liar that sent the lineage slowly held up a new client

**Found by** an independent check of the status, by reading.

**How it showed.** The first node that a new client asked sent the true lineage a charter at a time, slowly. The client's status and its first read each waited 24 s, for all 61 pages, while two honest nodes stood by.

**The cause.** A client ran one long fetch, from the node that began it, and every other call waited for that. It gave up only below 8 KB a second.

**The fix** is in `client/lineage_copy.go`. Each node that a call turns to may queue a fetch of its own. One runs at a time, and goes on from what the others have brought.
It is timed each second, by its new charters, and gives way to one that is untried or was twice as fast. The status now asks every node that claims a quorum before it waits for the copy.

**The test.** `TestALiarThatSendsTheLineageSlowlyHoldsUpNoNewClient`, in which the read now takes under 2 s and the status under 3.

**The cost.** Each node that is tried sends a first page of 32 KiB, and each change of node makes a new connection.
A liar still costs a turn, of up to 5 s, each time that it is asked anew, and one that is half as fast as the best keeps the fetch.
