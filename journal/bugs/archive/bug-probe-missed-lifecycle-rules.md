# Entries were left to a store whose lifecycle rule deletes them

**Found by** [an independent check of the rule on the only copy](../../checks/check-archive-rule.md), and a review of the known issues (K15).

**How it showed.** A bucket that expires every object after 30 days passed the probe. And drops went on for up to a minute after a policy was loosened.

**Cause.** The probe tried only what a node's keys could do. A drop went by the last probe.

**Fix.** The probe reads the lifecycle rules. A rule may delete only outlines and bodies, and no sooner than `expire=` says. Otherwise the store is only a backup.
So is one whose rules the keys may not read: to pass it would have left the bug in every bucket with the released policy.
Before a drop, a node tries a plain delete and reads the rules again. If either fails, it probes at once.

**Not chosen.** A whole probe before each drop. That is up to twenty requests in a row, and at the peak every node drops each second.

**Cost.** Two requests for each look before a drop. The policy needs `s3:GetLifecycleConfiguration` before an upgrade, or drops stop and the status says why.

**What is left.** A policy that still refuses a plain delete, and is loosened in another way, is found only by the next probe (`TestKnownBugDropsGoOnForAMinuteOnceOnlyBatchesMayDelete`).
The right to change the bucket's settings is not tried, since a success would change them. Rules that move objects to cold storage are not judged.

**Tests.** `TestTheProbeFindsWhatElseWouldLoseObjectsInMinIO` and `TestDropsEndAsSoonAsTheBucketAllowsDeletes`.
