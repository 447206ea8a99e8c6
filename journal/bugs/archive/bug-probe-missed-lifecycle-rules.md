# Entries were left to a store whose lifecycle rule deletes them

**Found by** [an independent check of the rule on the only copy](../../checks/check-archive-rule.md), and a review of the known issues (K15).

**How it showed.** A bucket that expires every object after 30 days passed the probe. And drops went on for up to a minute after a policy was loosened.

**Cause.** The probe tried only what a node's keys could do. A drop went by the last probe.

**Fix.** The probe reads the lifecycle rules. A rule may delete only outlines and bodies, and no sooner than `expire=` says. Otherwise the store is only a backup.
So is one whose rules the keys may not read: to pass it would have left the bug in every bucket with the released policy.
Before a drop, a node repeats the whole probe, with the deletes side by side.

**A first fix** tried only a plain delete and the rules before a drop, since a whole probe was up to twenty requests in a row. A policy that allowed only batches or overwrites was still missed for a minute.

**Cost.** Up to twenty small requests for each look before a drop, of which about a dozen are in a row. To try the hiding beside the deletes failed a test: it left an object `probes` in a store that had already failed. The policy needs `s3:GetLifecycleConfiguration` before an upgrade, or drops stop and the status says why.

**A regression**, found by an independent check of this fix (H54). The whole probe also came before each step of a leaver's reading back.
With a second for each request and 20 appends a second, the leaver was not released in 100 s.
A step drops nothing, and never went by the probe's verdict. It still reads the marker, but probes only once a minute (`TestALeaverReadsBackWithoutProbingAtEachStep`).

**What is left.** No probe protects what was dropped before the policy was loosened.
A leaver's reading counts even in a store that fails the probe, so [the acceptors probe before a release](bug-release-rested-on-an-old-probe.md).
The right to change the bucket's settings is not tried, since a success would change them. Rules that move objects to cold storage are not judged.

**Tests.** `TestTheProbeFindsWhatElseWouldLoseObjectsInMinIO` and `TestDropsEndAsSoonAsTheBucketAllowsDeletes`.
