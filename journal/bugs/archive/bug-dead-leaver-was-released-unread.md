# A dead or revoked leaver was released with nothing read back

**Found by** independent checks of the fixes to revocations (L12), to storage (L14) and to the core (F51).

**How it showed.** Two acceptors retained 8 MiB, and the third 4 GiB. Old objects rotted behind the scrub. The third was killed, or revoked, and replaced.
The command said that it could be switched off, and once it was erased acknowledged entries were lost. A leaver whose disk had hung was never released, and the status called that routine.

**Cause.** Only the leaver read back what it alone held. If it could not, the leader either did without the reading or waited for ever.

**Fix.** The leader's node reads for a leaver that is revoked, or has made no headway for 5 s. It stops at damage, so the leaver is kept, and mends the archive if it is started.
[Where it begins](../../../docs/design/storage.md#leavers-that-cannot-read) goes by the leaver's last heartbeat. It ends at the lowest position from which most acceptors have had their share since the departure.
That end stays put on a busy log, since those acceptors read back whatever they drop. If no one gets on for 30 s, the status says so, and names the waiver. No message changes.

**The first fix was not enough.** An independent check of it lost entries in three more ways, each with a hole in the leaver's copy that no count in its heartbeat showed:
blocks that had been written off (F71), an absence and then a lower retention (F72), and one pause of 30 s under load (F73). The reading began above the hole.
A heartbeat has no field for a node's lowest copy, and adding one would change the protocol. So a node with blocks beyond a hole says that it cannot tell from where it has its share, as after a restart.
The leader knows of what is written off, and then believes no seated heartbeat. In all three cases it now reads from the start of the archive.
Such a node also counts for no share until the hole has left its retention. If most acceptors have one, a leaver reads back all that it holds, and the status understates what is on the nodes.

**Rejected.**

- *Always reading from the start.* That is simpler, but every dead node of a large log would then need a waiver.
- *A warning from the command.* That was the first answer. Whatever erases a machine at its release never reads it.
- *Each witness reads.* Followers do not hear each other, so they cannot tell that a leaver is dead, or what it held. Every release would have read the whole archive several times.
- *Believing any heartbeat from a seat.* A node keeps what it cannot read back, says nothing of what lies below a hole, and may since have restarted with a larger retention.

**Cost.** See [the measurements](../../design/cost-of-a-release.md). Among equal retentions the reading is about what the log has grown since the leaver died.
But it is the whole archive if the leader never heard the leaver, or last heard it restocking, restarting or cut off from the archive. Promise 69's 10 s is then missed on any large log, and a new leader begins again.
Meanwhile the cluster is not healthy, and a revoked leaver holds one of the minority's places for revoked seats. A waiver ends the wait. No append waits, and nor does the newcomer's seat.

**What is left.** The reading is the leader's word, as the leaver's own is the leaver's. A leader of `0a5b7b2` reads nothing.
A revoked leaver [cannot mend what is found](../keys/bug-revocation-took-a-replicas-last-copy.md).

**Tests.** `TestAnAcceptorWithBlocksBelowAHoleCannotTellWhatItHolds`, `TestTheLeaderReadsBackForALeaverThatCannot`, `TestTheLeaderReadsAgainForALeaverThatOwnsUpToOlderEntries`, `TestAReadingThatNoOneGetsOnWithIsNotRoutine`,
`TestAnErrandStopsAtDamageAmongItsBlocks` and `TestAnErrandsReadingIsForgottenWhileTheArchiveIsAway`.
