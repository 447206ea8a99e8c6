# CI left out checks that guard promises, and four tests allowed too long

**Found by** a reading of the tests (K144, K148, K149, K153, K165).

**How it showed.** Ten long stories, the far resend and the router's planted bugs had no job. A test that lacked a tool was skipped, and CI passed. Four tests gave an append 70 to 120 s, where 45 are promised.
Once they were run, one bug that is planted in the router was not caught.

**Cause.** Each needs a flag that no job gave. The router's test lost its proof only by chance, so a change of timing left it checking nothing.

**Fix.** Those have jobs. A test that is skipped, and that no job runs, fails CI unless `.ci/schedule/skips.go` lists it. The four tests allow 45 s.
The router's test cuts the link when the block is proposed, and checks that the proof was lost.

**Still open.** Starved nodes had an election in 2 histories of 240, which `TestKnownBugStarvedNodesCanLoseTheirLeader` shows.
CI does not run the attacks without their fixes, the planted bugs of whole nodes, most of the cuts, or `outside/`.

**Test.** `TestASkipFailsTheRunUnlessAnotherJobRanTheTest`.
