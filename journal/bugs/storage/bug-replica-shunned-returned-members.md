# A replica never followed again after released machines got their roles back

**How it showed.** An independent tester of the core replaced three acceptors, stopped a replica, and gave the roles back to the first three. The replica then dialled only the released ones, for good, though its seeds named the live ones. That broke promises 33, 34 and 46.

**Cause.** A replica never took the log from a member that it had seen leave. Only those members could have told it that they were back.

**Fix.** After sixteen searches in a row have found no parent, which takes at least 4 s, it tries them too, last of all. It leaves out revoked keys, and verifies every block as before. It drops them again once a present member feeds it.

**Test.** `TestAReplicaFindsReleasedMembersThatHaveRolesAgain`, which fails without the fix. The tester's script passes too.

**The first fix was broken** by a second tester. A released machine that was left running refused each ask, and that counted as being in touch, so the replica greeted no seed.
A former member's answer no longer counts so (`TestAReleasedMembersRefusalsDoNotKeepAReplicaInTouch`).

**Cost.** A replica that is cut off also dials up to about 64 old addresses.
