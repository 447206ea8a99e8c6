# What was tried for each open bug

This page gives a verdict for each row and bullet of [the known issues](../../docs/known-issues.md), and for the bugs that its prose names. It goes only by what the journal records.
An attempt means that code was written or run. A test that shows a bug is no attempt to fix it.

| Verdict | Meaning | Losses and wrong answers | All |
|---|---|--:|--:|
| tried, and failed | Code was written or run against what the row describes, and was not kept | 7 | 13 |
| partly fixed | A fix in the product closed part of the bug, and the row is what it left | 11 | 34 |
| no fix is possible, as shown | The journal argues that no fix exists, under the assumptions that it states. No machine has checked the argument | 2 | 3 |
| only reasoned about | Cures were weighed, and none was built | 3 | 37 |
| not tried | The journal records no attempt, and at most names a cure | 0 | 22 |
| **In all** | | 23 | 109 |

"Partly fixed" does not mean that the rest was attempted. Each such row says whether it was.

## Data can be lost, or an answer can be wrong

| Bug | Verdict | The journal |
|---|---|---|
| A resend that is older than the whole index is stored again | partly fixed | [Fixed as far as the index goes, and beyond it for a resend that keeps its time](hl7/bug-old-resend-landed-twice.md#what-is-left) |
| On a restored log, an HL7 message can land after its `AE` | only reasoned about | [Bridges judge by their own start](../checks/check-bridges-and-consumers.md#what-is-left) |
| A replica can drop the last sound copy | partly fixed | [Fixed but for readings of the last 10 s](archive/bug-a-busy-replica-dropped-the-last-copy.md). The rest was only reasoned about |
| A new node uses a copied index before it has checked it | partly fixed | [The copy is checked afterwards](storage/bug-copied-index-is-unchecked.md). The rest was only reasoned about |
| One node can leave an entry out of a lookup | fixed, but for a limit | [Naming another hospital's node gives it no trust](client/bug-named-node-was-trusted.md) |
| Two hospitals can hide an entry from a scoped client | fixed | [It joins most acceptors' answers](scopes/bug-client-took-two-words-against-its-own-node.md#with-no-word-from-its-own-node) |
| A liar can make a JSON caller's fresh read stale | fixed, but for a limit | [A read takes a nonce, and the caller's node checks it](client/bug-named-nodes-word.md#a-nonce-in-a-read) |
| JSON and HL7 callers keep no evidence | fixed | [They wait for a second hospital's disk](../design/covered-answers.md) |
| The status can miss a cut link | fixed | [One end's word is enough](status/bug-status-missed-a-cut-between-followers.md#one-ends-word) |
| A revocation can take the last sound copy | fixed | [By a second store](keys/bug-revocation-took-a-replicas-last-copy.md) |
| The status can blame a sound node | fixed | [Advice takes the node's word, or two hospitals'](status/bug-status-blamed-a-sound-node.md) |
| The status is healthy for the first 30 s of a replica's fault | fixed | [It tells at once, and `--wait` asks it](storage/bug-healthy-beside-a-replicas-problems.md#telling-at-once) |

## One key can do too much

| Bug | Verdict | The journal |
|---|---|---|
| Refused entries can stop a consumer | only reasoned about | [Four options](sink/bug-refused-entries-stop-a-consumer.md) |
| One refused message stops an HL7 feed | only reasoned about | [Row K64](hl7/bug-open-in-the-bridges.md) |
| A flood of a patient's key keeps orders out | tried, and failed | [Pausing the flooder was built, and removed](hl7/bug-flood-kept-orders-out.md) |
| Another's P-256 key can be certified | partly fixed | [Fixed for a key that is enrolled](keys/bug-twin-certified-under-another-name.md) |
| New writer ids slow every hospital | only reasoned about | [The replicated state's rules would change](keys/bug-floods-by-one-writer.md) |
| A local caller acts as the hospital | only reasoned about | [Four options](fhir/bug-any-caller-cancels-any-order.md) |
| A FHIR id holds its patient's identifier | only reasoned about | [Row K74](hl7/bug-open-in-the-bridges.md) |
| A writer can make a chart too large | only reasoned about | [Row K102](hl7/bug-open-in-the-bridges.md) |
| A key that may only write learns of entries | only reasoned about | [Row K61](scopes/bug-what-stays-open.md) |
| Outlines show who treated a patient | only reasoned about | [Row K58](scopes/bug-what-stays-open.md) |
| A pack's size confirms a guess | only reasoned about | [Row K84](scopes/bug-what-stays-open.md) |
| Each source counts gains alone | only reasoned about | [Row K72](scopes/bug-what-stays-open.md) |
| False objects hold up drops | partly fixed | [Fixed unless they keep coming](archive/bug-dropped-without-reading-back.md) |
| A leader can backdate a request | partly fixed | [Acceptors go by their own clocks, with a day's grace](keys/bug-request-outlives-certificate.md#what-is-left) |
| A leader can starve a member that no witness watches | partly fixed | [Fixed for a member that is watched](consensus/bug-leader-starved-a-member.md) |

## The log, a replacement or a client can wait

| Bug | Verdict | The journal |
|---|---|---|
| Two hospitals can fill the common memory | not tried | [Only shown](../checks/check-stalls.md#left) |
| A bridge with no digests needs the archive | partly fixed | [Fixed for a hospital with a node](../design/hl7-digests.md) |
| An HL7 resend whose first copy is discarded needs a person | only reasoned about | [The cost of a fix](hl7/bug-unread-resend-was-acknowledged.md) |
| On a restored log, an HL7 change waits for the archive | only reasoned about | [Digests have no times](../checks/check-bridges-and-consumers.md#what-is-left) |
| An HL7 reply that names another hospital's order needs that entry | partly fixed | [Fixed for the hospital's own orders](../checks/check-bridges-and-consumers.md#what-is-left). The rest was only reasoned about |
| A delivered mark waits for the archive | tried, and failed | [Fetching every body did not help a scoped key](hl7/bug-delivered-mark-waits-for-the-archive.md) |
| A resend with no index waits for a remote archive | partly fixed | [The search reads ahead](archive/bug-resend-waited-for-each-segment.md#what-is-left) |
| A FHIR order beyond the index cannot be read | partly fixed | [It can be cancelled](fhir/bug-old-order-could-not-be-cancelled.md) |
| A FHIR order waits for the archive | only reasoned about | [Row K102](hl7/bug-open-in-the-bridges.md) |
| A consumer delivers nothing while appends are slow | only reasoned about | [A longer lease would slow a failover](client/bug-sick-instance-kept-its-shards.md) |
| Starved nodes can lose their leader | partly fixed | [Timeouts stretch](../design/growing-timeouts.md#starved-cores) |
| Two liars can make a replacement lapse | only reasoned about | [Row K107](consensus/bug-open-among-members.md) |
| A leader can keep a command waiting | only reasoned about | [Row K113](consensus/bug-open-among-members.md) |
| A log that discarded early refuses scoped reads | only reasoned about | [Row K103](scopes/bug-what-stays-open.md) |
| Gaining too fast holds up older patients | only reasoned about | [Row K104](scopes/bug-what-stays-open.md) |
| A node cannot free its full disk | not tried | [A fix is outlined](storage/bug-full-disk-stays-full.md) |
| Inflated round numbers stall a bare majority | only reasoned about | [A cure needs a clock](consensus/bug-open-in-consensus.md) |
| Wrong clocks and a restart stop the log | partly fixed | [Fixed if enough running nodes saw those clocks](consensus/bug-clocks-of-the-majority.md) |
| A general restart with one disk lost waits for a person | no fix is possible, as shown | [Sound disks look like old ones](consensus/bug-slow-true-disk.md#why-no-fix-is-possible-for-a-true-disk-that-is-silent) |

## Restrictions

| Verdict | Bugs |
|---|---|
| tried, and failed | [An expired number in PID-3](hl7/bug-expired-number-was-a-second-patient.md). [A reader that ends early lacks charters](blame/bug-two-readers-across-an-anchor.md) |
| partly fixed | [Room for 160,000 writers](../design/chunks-and-bounds.md). [A child order that is placed again](hl7/bug-child-order-passed-its-cancellation.md). [An instance without the cursor's files](hl7/bug-mark-covered-a-skipped-order.md). [Big5 and the like must be named](../design/hl7-text-forms.md#character-sets). [The wait for the disk before a commit is used](blame/bug-power-cut-loses-evidence.md). [A slow quorum reads as none](../design/status-patience.md) |
| only reasoned about | [A lookup needs a second hospital](../design/one-nodes-word.md). [A merge is refused](hl7/bug-open-in-the-bridges.md). [No delivered mark covers a FHIR resource](hl7/bug-document-was-called-undelivered.md). [Plain readers are given records and notes](hl7/bug-open-in-the-bridges.md). [A call that is passed on is listed twice](scopes/bug-refused-lookup-listed-as-answered.md). [A subject with two names](../checks/check-fhir.md). [A scoped read of one's own resource needs a user](scopes/bug-one-entry-opened-a-history.md). [An uncached FHIR patient is slow](../design/fhir-bridge.md). [A recovery's 4 GiB and second copy](recovery/bug-last-resort-still-open.md). ["Gone" waits for a silent node](../design/gone-only-by-declaration.md) |
| not tried | [A large refusal over gRPC has no proof](client/bug-empty-mark.md). [Training messages, fragments and ambiguous identifiers](../design/hl7-delivery.md). [A read from beyond the end needs a quorum](client/bug-paged-read-ends-early.md). [A cut-off gateway gives no evidence or metrics](keys/bug-released-key-reads-orders.md). The limit on one key's appends. The 5 s of `kestrel shut-out`. [Needless checks of the archive](../design/read-back-for-all.md#left) |

The journal has nothing on those with no link.

## Speed and size

| Verdict | Bugs |
|---|---|
| tried, and failed | [A backlog on thin links](../design/readers-and-recovery.md) |
| partly fixed | [Waits at a replacement with sixty hospitals](../design/rehearsal.md). [Four stories miss a target](../design/readers-and-recovery.md). [A late reader with no replica](../design/readers-and-recovery.md). [The archive is read back many times](../design/read-back-for-all.md) |
| only reasoned about | [With no archive, a replacement slows with age](../design/replacement-at-any-age.md). [A release can take over 10 s](archive/bug-dead-leaver-was-released-unread.md). [An auditor's copy is never pruned](blame/bug-hung-node-slowed-every-turn.md). [Visits outlast the scope](scopes/bug-what-stays-open.md) |
| not tried | [A load's first appends wait](../checks/changed-tests-5.md#still-looser-or-still-not-run-by-ci). [A replica with a whole reader still forwards](../checks/changed-tests-5.md#put-back-and-failing). [Many replicas are sent the log more than once](../checks/changed-tests-5.md#put-back-and-failing). [A pack is sent five times](../checks/changed-tests-5.md#put-back-and-failing). [A lone segment is uploaded again](../design/scarce-machines.md). Every charter stays in memory. A restore from a backup holds the log in memory. [`kestrel access` reads every record](scopes/bug-start-read-every-record.md) |

The journal has nothing on those with no link.

## Seen, and not shown by a test

| Bug | Verdict | The journal |
|---|---|---|
| On starved cores, a replacement and an HL7 order waited | not tried | [Seen once each](../checks/fixes-tried-after-0a5b7b2.md) |
| The leader falls behind with its drops | partly fixed | [Four causes were fixed](archive/bug-damage-outlasted-its-mending.md#the-leader-fell-behind-with-its-drops) |
| An era from an old disk was slow to read | not tried | [A second run did not show it](recovery/bug-era-from-an-old-disk-was-slow.md) |
| A shared folder needs one user id | not tried | Nothing |
| The forecast of a newcomer's copying is rough | not tried | [Only seen](../checks/newcomer.md) |
| A restart of all three gave no read | not tried | [Sixteen more restarts did not show it](../checks/check-archive-rule.md#findings) |
