# One lost object made all the later archive unreadable without a cluster

**How it showed.** An independent check removed the archive segment in which a round began. `kestrel archive read` printed 10 entries of 6,011 and exited with 0.
After the runbook's `from=` the status was healthy, and a restore kept 10 entries of 8,011. An archive that had replaced a lost one gave nothing at all.

**Cause.** A charter was only in the segment where its round began, and no later block can be verified without it. Anchors that were signed later never reached the archive.
A snapshot was archived every 65,536 blocks, even if a gap or the expiry had made the last one useless, and was never looked at again.

**Fix.**

- Each charter is an object of its own under `charters/`. An uploader stores those that its segment needs before the segment. Every acceptor reads the whole line back, over and over, and adds what is missing, anchors too.
- A reader takes either copy, and stops at an anchor. It also finds an era from its charters, if the recovery's own object is lost or not yet written.
- An audit takes from `charters/` what a gap has cost it.
- A restore carries the whole line, past any anchor. A node that no peer can give an old charter takes it from the archive.
- The acceptors archive their newest snapshot once the last is below a gap or `from=`, or is half way to expiring. They read snapshots and recoveries back now and then.

**Tests.** `TestALostSegmentCostsOnlyItsOwnBlocks`, `TestAnArchiveThatBeginsLateIsReadFromGenesisAlone`, `TestAnEraIsFoundWithoutItsOwnObject`, `TestLostChartersAndLaterAnchorsAreArchived`,
`TestTheArchiveKeepsASnapshotThatARestoreCanGoOnFrom`, `TestAnAuditorGetsTheChartersOfALostSegment`, `TestARestoreCarriesTheChartersBeforeAnAnchor`,
`TestANewcomerCopiesTheLineageFromTheArchiveIfNoPeerHasIt`.

**Cost.** A new folder in the archive, which must never expire. One more small read for each segment, and one for each acceptor every two seconds. An older archive is still read, and gains its charters from the acceptors.

**What was left.** A restore needed a checkpoint above the last lost or expired outline, and the log makes one only every 1,024 blocks or 512 MiB, or at a replacement.
Until then the later entries could be read with `kestrel archive read`, and could not be restored.
[Its own page](../recovery/bug-lost-outline-stops-a-restore.md) says what has been done since, and why the rest cannot be.

**An independent check** found that a withheld charter hid an era that had no object of its own, so that a reader could take blocks which the era gave up. That is now an error: `TestAWithheldCharterDoesNotHideAnEra`.
It also found that a segment whose evidence alone is lost cannot be read, though its outlines and bodies hold all that it takes to verify it.
That is [fixed](bug-lost-evidence-hid-sound-entries.md).
