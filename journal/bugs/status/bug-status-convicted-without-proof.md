# The status had a fork and a conviction on two keys' word

**How it showed.** A liar had found the key of a replaced founder. While no honest node answered, a new client's status said that the log had forked, and that an honest node was convicted.

**Cause.** Two hospitals' word was enough for either, and a new client counts hospitals by genesis.

**Fix.** A fork takes two commits that conflict. A conviction takes a proof that names the node, which `StatusResponse.proofs` now carries.
Two hospitals are still needed beside the proof for a conviction, and for a fork of an earlier era, since such a proof stays true after it has been dealt with.

**Tests.** `TestAFoundersDiscardedKeyFeignsNoForkAndNoConviction`, and the last two cases of `TestNoOneNodesWordMakesTheStatus`.
The case "two hospitals have halted" had asserted the bug. It now gives the proofs, and a new case gives none.
`TestAStatusProvesItsConvictions` has the node's side.

**Cost.** A new field. A status that convicts has up to a megabyte more. A proof of an old disk that is longer is left out, and its accused are then listed only with `--node`, or by `kestrel audit`.

**An independent check** saw these tests fail without the fix, and found a new bug. A proof of a fork leaves out a shared line of over 200 charters, so a client that lacked those
said "no quorum" of a log whose every node had halted. The status now copies them, and asks again (`TestANewClientIsToldOfAForkAtTheEndOfALongLineage`). That takes as long as the client's first read.
By reading, a liar that gets to serve that copy, and pauses in it, still leaves the status with no more than each node's unproved cry.

It also found an older way round. After a restore, one node could show a block that was given up beside one of the new era, and the status of the sound log said "forked".
Both commits must now be of the latest era (`TestWhatARecoveryEndedIsAForkOnlyIfTwoHospitalsAreStillHalted`, which also covers the rule for an earlier era, as no test did).
So one node that a recovery has missed is now only listed under "problems". `--node` gives its own advice.

**What is left.** The sentences under "problems" are still the word of the node that answered. And whoever holds most founders' keys can sign a real fork of the first round, whose proof names those keys.
