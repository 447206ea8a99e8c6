# The status was the quickest node's word

**How it showed.** One acceptor made `kestrel status` say "Healthy. It can take 3 more failures" with three of seven down, or "THE LOG HAS FORKED" of a sound log,
accusing an honest node. It could do so under any name, and with codes for the operator's terminal.

**The cause.** The client took the first answer that claimed to be a leader's and fresh.

**The fix** is in `client/health.go`. A name comes from the certificate, and every text is made printable. A quorum takes two hospitals' word or a committed nonce.
A fork takes a proof or two hospitals, and a conviction two hospitals. A leader counts only if another hospital's node names it, with the same groups.
Two hospitals are not enough for "healthy", since followers repeat their leader's verdict. So every seated member must also say for itself that it can vote, and those answers bound the failures that are tolerated.

An independent check found two more ways, and both are closed. A leader could hide a member that said it had no quorum and no leader.
And while one branch of a fork went on committing, the status was that branch's, with no word of another node's proof. A proof in the era of a fresh commit now comes first.
A second check found that a branch which admitted a member to be down could still settle the status while that member's proof was on its way. The client now waits for
the proof of any node that has said so, for up to 5 s (`TestALiveBranchCannotOutrunAProofOfTheFork`). A member that has said nothing by then is taken to be down.

**The tests.** `TestNoOneNodesWordMakesTheStatus` and `TestAStatusHasItsNodesTrueNameAndNoCodesForTheTerminal`.

**The cost.** A healthy status waits for the slowest seated member, for up to 5 s. From where a member's client port cannot be reached, the status is not healthy, and says why;
`--node` still gives one node's word.

**What is left.** A lying leader could still hide that a member lacks history, which is [now fixed](bug-leader-hid-a-short-copy.md). The list of problems, the table of members and the advice were the word of the node that the last line names, which is [now fixed too](bug-status-blamed-a-sound-node.md).
A second hospital's agreement would add nothing, since followers repeat their leader. Nor does a member's answer to the client show that it answers the leader.

**A second wait.** Just after a replacement the client learnt of the newcomer only from the first status, and asked it then. That took a second in place of half of one,
so `TestFiftyReplacementsEachErasingItsLeaver` took 110 s of its 120, where it had taken 92, and it failed on a busy machine. The client now asks for the members beside the first statuses.

**A discarded key.** An independent check then had a liar list another hospital's old, unrevoked key as a member. That counted as the second hospital, and the status was healthy with no quorum.
Asking for the members sooner had made it more likely. Now only nodes that a verified charter seats count (`TestADiscardedKeyIsNoSecondHospitalForTheStatus`).
The cost is that a client whose charter is out of date says "not healthy" until it has learnt the present one.
That fix left out an acceptor that the client reaches only at an address in its profile, as from behind a firewall, so a sound cluster was never healthy from there.
Seats are now counted by key (`TestAnAcceptorAtAnAliasIsASecondHospitalForTheStatus`).
An independent check saw that test fail without its fix, and found the fix short: a client that reached every acceptor only at an alias asked one of them, and so had no second hospital.
It now asks each alias of an acceptor (`TestAClientThatReachesOnlyAliasesFindsASoundClusterHealthy`).

**A founder's discarded key.** A new client's charter is genesis, which seats founders that have since been replaced. A liar with such a key made the status healthy,
or convicted an honest node, until an honest node had listed the members. Now the acceptors in a verdict must be exactly the charter's, and each must name the same ones, so one honest founder, or one that is silent, is enough to stop "healthy".
A status that names other acceptors has the client fetch its charter. A conviction waits for every seated member, and a quorum takes the word of most acceptors, or a nonce
(`TestAFoundersDiscardedKeyIsNoSecondHospitalForANewClient`, `TestAFoundersDiscardedKeyConvictsNoOne`).
The cost is that a status with a conviction waits up to 5 s for a hung member, and that one just after a replacement may fetch a charter or commit a nonce.
`TestFiftyReplacementsEachErasingItsLeaver` took 85 s both before and after, as the median of three runs on 32 cores.

An independent check saw these tests fail without the fix, and broke it twice. A new client called a sound cluster unhealthy if the lineage took more than a few seconds to copy, which it had not done before.
The status now waits for that copy, unless a fork is proved, and then asks again (`TestANewClientFindsASoundClusterWithALongLineageHealthy`). So a new client's first status of an old log with no anchor takes as long as its first read.
And liars that claimed no quorum were given only the short grace, so they still convicted a node whose answer took a second. Any conviction without a proof of a fork now waits for all (`TestAFoundersDiscardedKeyCannotHurryAConviction`).

A second check broke that wait. One liar named a charter that does not exist, and slowly sent the old ones again. It held the status of a client that lacked nothing for the whole minute that the caller allowed.
The status now waits only while a page has brought a new charter in the last 5 s (`TestALiarCannotHoldUpAStatusWithAnOldLineage`). So a copy that pauses for longer leaves the status unhealthy, as it did at first.
A third check saw that test fail without the fix, and held the status again with variants of the old charters, which have other hashes. Only a later round now counts (`TestALiarCannotHoldUpAStatusWithVariantsOfOldCharters`).
A liar could still send a new client the true lineage slowly, which is [now fixed](../client/bug-slow-lineage.md).

**A liar's height.** A member whose nonce had come late was said to lack history if any fresh node gave a greater height, so a liar's huge height named an honest member.
That now takes a valid commit of that height, or two hospitals (`TestALiarsHeightNamesNoMemberAsShort`). One node's bare word still keeps the status from being healthy, and the status names that node.
The cost is a check of one commit. If the client lacks its charter, an honest node's height is reported as unverified, and the member that is behind is not named.

Two hospitals' old keys could also report a conviction or a fork with no proof, which is [now fixed](bug-status-convicted-without-proof.md).

## Why no fix is possible for most founders' keys

If no honest node teaches the client a later charter in time, the keys of most acceptors of its old one make the status fresh (`TestKnownBugMostFoundersKeysFeignAQuorumToANewClient`),
and the keys of all of them make it healthy. Take founders n1, n2 and n3, a client whose profile dates from genesis, and two runs.

1. No node lies, and none was replaced. n3 is down. n1 and n2 are a quorum, so promises 43 and 48 make the client take their commits, and say that there is a quorum.
2. n2 was replaced by n4, and its disk was thrown out with its key. n3 and n4 are down, so there is no quorum. The liar n1 has found that disk. It runs the honest program twice, from its own state and that of n2 before the replacement, at their addresses.

The two programs of the second run are those of the first, with the same keys and state. So whatever the client asks, it gets the same bytes at the same times, a certified nonce included. It must say "fresh" in the first run, and so does in the second.
That holds of any protocol, since the liar runs whichever is chosen. With the keys of all three, the same goes for "healthy". Each way out needs something that the second run does not give:

- *Waiting for every founder* fails the first run, in which one is down for as long as it likes.
- *Erasing or evolving the key at its release* needs the leaver to run. A dead machine is replaced too, and its disk has the key as it was.
- *A revocation, an anchor or a later charter* must reach the client, and in the second run only the liar answers.
- *A short life for certificates* ends the lie when the old key's expires. Until then the runs are the same, however short it is, unless a signer outside the nodes is asked at each call. The root key is offline, and that signer would be one more node that can fail or lie.

So the cure lies outside the protocol: destroy a replaced node's key, or let the client reach one honest node.
