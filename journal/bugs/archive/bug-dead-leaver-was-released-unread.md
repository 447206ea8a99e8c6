# A dead or revoked leaver was released with nothing read back

**Found by** independent checks of the fixes to revocations (L12), to storage (L14) and to the core (F51).

**How it showed.** Two acceptors retained 8 MiB, and the third 4 GiB. Old objects rotted behind the scrub. The third was killed, or revoked, and replaced.
The command said that it could be switched off, and once it was erased acknowledged entries were lost. A leaver whose disk had hung was never released, and the status called that routine.

**Cause.** Only the leaver read back what it alone held. If it could not, the leader either did without the reading or waited for ever.

**Fix.** The leader's node reads for a leaver that is revoked, or has made no headway for 5 s. It stops at damage, so the leaver is kept, and mends the archive if it is started.
[Where it begins](../../../docs/design/storage.md#leavers-that-cannot-read) goes by the leaver's last heartbeat. It ends at the lowest position from which most acceptors have had their share since the departure.
That end stays put on a busy log, since those acceptors read back whatever they drop. If no one gets on for 30 s, the status says so, and names the waiver. No message changes.

**Rejected.**

- *A warning from the command.* That was the first answer. Whatever erases a machine at its release never reads it.
- *Each witness reads.* Followers do not hear each other, so they cannot tell that a leaver is dead, or what it held. Every release would have read the whole archive several times.
- *Believing any heartbeat from a seat.* A node keeps what it cannot read back, says nothing of what lies below a hole, and may since have restarted with a larger retention.

**Cost.** See [the measurements](../../design/cost-of-a-release.md). Among equal retentions the reading is about what the log has grown since the leaver died.
But it is the whole archive if the leader never heard the leaver, or last heard it restocking, restarting or cut off from the archive. Promise 69's 10 s is then missed on any large log, and a new leader begins again.
Meanwhile the cluster is not healthy, and a revoked leaver holds one of the minority's places for revoked seats. A waiver ends the wait. No append waits, and nor does the newcomer's seat.

**What is left.** The reading is the leader's word, as the leaver's own is the leaver's. A leader of `0a5b7b2` reads nothing.
A revoked leaver [cannot mend what is found](../keys/bug-revocation-took-a-replicas-last-copy.md).

**Tests.** `TestTheLeaderReadsBackForALeaverThatCannot`, `TestTheLeaderReadsAgainForALeaverThatOwnsUpToOlderEntries`, `TestAReadingThatNoOneGetsOnWithIsNotRoutine`,
`TestAnErrandStopsAtDamageAmongItsBlocks` and `TestAnErrandsReadingIsForgottenWhileTheArchiveIsAway`.
