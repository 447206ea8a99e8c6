# Headers without certificates ended the wait for every leaver

**How it showed.** [An independent tester](../../checks/fixes-tried-evidence.md) replaced all three acceptors, in a log with a written-off gap whose evidence only they had.
Two could not read their proposals, and one its certificates. All were released and erased, and 829 earlier blocks could no longer be read. That broke promises 14, 32 and 46.

**Cause.** The one leaver offered the headers with no certificates. A newcomer passes over such a copy, unless its own hospital or two others give it.
That failure did not say who had been silent, so [nobody was waited for](bug-unread-evidence-passed-for-none.md). An offer whose charter the newcomer did not yet have counted as a "no" too.

**Fix.** A search that fails names the silent peers and those whose copy it has passed over. A leaver among them is waited for.

**Tests.** `TestABareCopyOfAGapsEvidenceReleasesNoLeaver` and `TestEvidenceThatCannotYetBeVerifiedIsNoLeaversNo` fail without the fix.
On real nodes the leavers were held until their disks read again, and the earlier blocks could be read after they were erased.

**Cost.** At such a gap, a leaver that never gives certificates needs `kestrel member waive`. No message has changed.
