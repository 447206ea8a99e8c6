# A dead or revoked leaver was released with nothing read back

**Found by** independent checks of the fixes to revocations (L12), to storage (L14) and to the core (F51).

**How it showed.** Two acceptors retained 8 MiB, and the third 4 GiB. Old objects rotted behind the scrub. The third was killed, or revoked, and replaced.
The command said that it could be switched off, and once it was erased acknowledged entries were lost. A leaver whose disk had hung was never released, and the status called that routine.

**Cause.** Only the leaver read back what it alone held. If it could not, the leader either did without the reading or waited for ever.

**Fix.** The leader's node reads for a leaver that is revoked, or has made no headway for 5 s. It stops at damage, so the leaver is kept, and mends the archive if it is started.
[Where it begins](../../../docs/design/archive.md#when-a-copy-may-go) goes by the node's word as a leaver, and is else the start of the archive. It ends at the lowest position from which most acceptors have had their share since the departure.
That end stays put on a busy log, since those acceptors read back whatever they drop. If no one gets on for 30 s, the status says so, and names the waiver. No message changes.

**Two attempts believed a seated heartbeat, and both failed.**

1. The reading began at the oldest block that the heartbeat named, if nothing was amiss. An independent check lost entries in three ways, each with a hole in the leaver's copy that no count showed:
   blocks that had been written off (F71), an absence and then a lower retention (F72), and one pause of 30 s under load (F73).
2. A node with blocks beyond a hole said that it could not tell what it held. Another check lost entries with no hole, from a node that lagged with its drops (L73).
   And once two of three acceptors had been paused, a sound leaver read back its whole disk, which took 57 s and not 7 (L74).

A heartbeat has no field for a node's lowest copy, and adding one would change the protocol. So both attempts are gone, and no seated heartbeat is believed.

**Rejected.**

- *A warning from the command.* That was the first answer. Whatever erases a machine at its release never reads it.
- *Each witness reads.* Followers do not hear each other, so they cannot tell that a leaver is dead, or what it held. Every release would have read the whole archive several times.

**Cost.** See [the measurements](../../design/cost-of-a-release.md). For a node that dies in its seat the reading is the whole archive. Promise 69's 10 s is then missed on any large log, and a new leader begins again.
Meanwhile the cluster is not healthy, and a revoked leaver holds one of the minority's places for revoked seats. A waiver ends the wait. No append waits, and nor does the newcomer's seat.

**What is left.** With a node's lowest copy in its heartbeat, the reading would be short. The reading is the leader's word, as the leaver's own is the leaver's. A leader of `0a5b7b2` reads nothing.
A revoked leaver [cannot mend what is found](../keys/bug-revocation-took-a-replicas-last-copy.md).

**Tests.** `TestTheLeaderReadsBackForALeaverThatCannot`, `TestTheLeaderReadsAgainForALeaverThatOwnsUpToOlderEntries`, `TestAReadingThatNoOneGetsOnWithIsNotRoutine`,
`TestAnErrandStopsAtDamageAmongItsBlocks` and `TestAnErrandsReadingIsForgottenWhileTheArchiveIsAway`.
