# What was tried for each open bug

This page gives a verdict for each row and bullet of [the known issues](../../docs/known-issues.md), and for the bugs that its prose names. It goes only by what the journal records.
An attempt means that code was written or run. A test that shows a bug is no attempt to fix it.

| Verdict | Meaning | Losses and wrong answers | All |
|---|---|--:|--:|
| tried, and failed | Code was written or run against what the row describes, and was not kept | 0 | 5 |
| partly fixed | A fix in the product closed part of the bug, and the row is what it left | 8 | 33 |
| no fix is possible, as shown | The journal argues that no fix exists, under the assumptions that it states. No machine has checked the argument | 0 | 1 |
| only reasoned about | Cures were weighed, and none was built | 0 | 30 |
| not tried | The journal records no attempt, and at most names a cure | 0 | 27 |
| **In all** | | 8 | 96 |

"Partly fixed" does not mean that the rest was attempted. Each such row says whether it was.

## Data can be lost, or an answer can be wrong

| Bug | Verdict | The journal |
|---|---|---|
| Copies from before the first start can fork the log | partly fixed | [Fixed where a store has the groups](../design/stores-witness-the-groups.md). For the rest, [a birthmark made before the first start](consensus/bug-old-disks-of-an-earlier-group.md#what-is-left) and a wait for a person were built, and each stopped sound first starts too |
| A late HL7 message can land after its cancellation | partly fixed | [Fixed for a week after a restore](hl7/bug-bridges-differed-on-orphans.md). The rest was only reasoned about |
| A very old resend can be stored twice | partly fixed | [Fixed as far as the index goes, and beyond it for a resend that keeps its time](hl7/bug-old-resend-landed-twice.md#what-is-left). The rest was not tried |
| Entries just before a lost segment can be unreadable | partly fixed | [Fixed while a spine is left](archive/bug-lost-segment-hid-earlier-entries.md#what-is-left). The rest was only reasoned about |
| A restore can forget a revocation | partly fixed | [It goes on past the hole](recovery/bug-lost-outline-stops-a-restore.md#what-is-left). The journal argues that the true state cannot be worked out |
| An ended order can take a dispense | partly fixed | [Fixed by gists](../design/gists-in-digests.md), but for an end that a digest of `55d34d04` hides. The rest was only reasoned about |
| The leader counts as the second hospital | partly fixed | [Fixed](../design/covered-answers.md#the-three-gaps-closed-later), unless every third hospital is away. To wait for one was built, and removed, since one dead node of three then stopped callers |
| After a restore, a node with no log key uploads in the clear | partly fixed | [Fixed unless the restore goes back below protocol 9](recovery/bug-restore-undid-the-seal.md#what-is-left). The rest was not tried |

## One key can do too much

| Bug | Verdict | The journal |
|---|---|---|
| Refused entries can stop a consumer | only reasoned about | [Four options](sink/bug-refused-entries-stop-a-consumer.md) |
| A flood of a patient's key keeps orders out | tried, and failed | [Pausing the flooder was built, and removed](hl7/bug-flood-kept-orders-out.md) |
| Another's P-256 key can be certified | partly fixed | [Fixed for a key that is enrolled](keys/bug-twin-certified-under-another-name.md) |
| New writer ids slow every hospital | only reasoned about | [The replicated state's rules would change](keys/bug-floods-by-one-writer.md) |
| A FHIR id holds its patient's identifier | only reasoned about | [Row K74](hl7/bug-open-in-the-bridges.md) |
| A writer can make a chart too large | only reasoned about | [Row K102](hl7/bug-open-in-the-bridges.md) |
| A key that may only write learns of entries | only reasoned about | [Row K61](scopes/bug-what-stays-open.md) |
| Outlines show who treated a patient | partly fixed | [Fixed once outlines are off](../design/outlines-off.md#what-is-left). For an upgraded log until then, see [row K58](scopes/bug-what-stays-open.md). The restore's case was not tried |
| A pack's size confirms a guess | only reasoned about | [Row K84](scopes/bug-what-stays-open.md) |
| Each source counts gains alone | only reasoned about | [Row K72](scopes/bug-what-stays-open.md) |
| False objects hold up readings | partly fixed | [Fixed unless they keep coming](archive/bug-dropped-without-reading-back.md) |
| A leader can backdate a request | partly fixed | [Acceptors go by their own clocks, with a day's grace](keys/bug-request-outlives-certificate.md#what-is-left) |
| An order on the wrong patient gains that patient | not tried | [Only seen](../checks/old-bugs-before-release.md). Nothing ends a hospital's care early |
| A leader can starve a member that no witness watches | partly fixed | [Fixed for a member that is watched](consensus/bug-leader-starved-a-member.md) |
| Off Linux, a local caller acts as the hospital | partly fixed | [Fixed on Linux](fhir/bug-any-caller-cancels-any-order.md). The rest was not tried |
| A copied scope lasts twelve hours longer | not tried | [Only noted](../design/countersigned-sets.md#what-is-left) |
| A writer can hold off a link | not tried | [Only noted](../design/links.md#what-it-costs-and-what-is-left) |

## The log, a replacement or a client can wait

| Bug | Verdict | The journal |
|---|---|---|
| Two hospitals can fill the common memory | not tried | [Only shown](../checks/check-stalls.md#left) |
| A bridge with no digests needs the archive | partly fixed | [Fixed for a hospital with a node](../design/hl7-digests.md) |
| An HL7 resend whose first copy is discarded needs a person | only reasoned about | [The cost of a fix](hl7/bug-unread-resend-was-acknowledged.md) |
| A delivered mark waits for the archive | tried, and failed | [Fetching every body did not help a scoped key](hl7/bug-delivered-mark-waits-for-the-archive.md) |
| A resend with no index waits for a remote archive | partly fixed | [The search reads ahead](archive/bug-resend-waited-for-each-segment.md#what-is-left) |
| A FHIR order waits for the archive | only reasoned about | [Row K102](hl7/bug-open-in-the-bridges.md) |
| A consumer delivers nothing while appends are slow | only reasoned about | [A longer lease would slow a failover](client/bug-sick-instance-kept-its-shards.md) |
| Starved nodes can lose their leader | partly fixed | [Timeouts stretch](../design/growing-timeouts.md#starved-cores) |
| Two liars can make a replacement lapse | only reasoned about | [Row K107](consensus/bug-open-among-members.md) |
| A leader can keep a command waiting | only reasoned about | [Row K113](consensus/bug-open-among-members.md) |
| A log that discarded early refuses scoped reads | only reasoned about | [Row K103](scopes/bug-what-stays-open.md) |
| A lone copy of the sets refuses scoped reads | only reasoned about | [The cost of a fix](scopes/bug-accepted-copy-was-unchecked.md) |
| A restore past lost outlines refuses scoped reads | only reasoned about | [They used to leave entries out](recovery/bug-lost-outline-stops-a-restore.md#going-on-past-the-hole) |
| Gaining too fast holds up older patients | only reasoned about | [Row K104](scopes/bug-what-stays-open.md) |
| Inflated round numbers stall a bare majority | only reasoned about | [A cure needs a clock](consensus/bug-open-in-consensus.md) |
| Wrong clocks and a restart stop the log | partly fixed | [Fixed if enough running nodes saw those clocks](consensus/bug-clocks-of-the-majority.md) |
| A general restart with one disk lost waits for a person | no fix is possible, as shown | [Sound disks look like old ones](consensus/bug-slow-true-disk.md#why-no-fix-is-possible-for-a-true-disk-that-is-silent) |
| Units that get no turn stop together | partly fixed | [Fixed for one machine that dies in its turn](../checks/check-drains.md). The rest was only reasoned about |

## Restrictions

| Verdict | Bugs |
|---|---|
| tried, and failed | [An expired number in PID-3](hl7/bug-expired-number-was-a-second-patient.md). [A reader that ends early lacks charters](blame/bug-two-readers-across-an-anchor.md) |
| partly fixed | [Room for 160,000 writers](../design/chunks-and-bounds.md). [A child order that is placed again](hl7/bug-child-order-passed-its-cancellation.md). [A delivered mark covers a FHIR document only if it is named](hl7/bug-document-was-called-undelivered.md). [An instance without the cursor's files](hl7/bug-mark-covered-a-skipped-order.md). [Big5 and the like must be named](../design/hl7-text-forms.md#character-sets). [The wait for the disk before a commit is used](blame/bug-power-cut-loses-evidence.md). [A slow quorum reads as none](../design/status-patience.md). [A few HL7 changes on a restored log need the archive](hl7/bug-bridges-differed-on-orphans.md) |
| only reasoned about | [A lookup needs a second hospital](../design/one-nodes-word.md). [A light node refuses a lookup of discarded entries](../checks/old-bugs-before-release.md#with-outlines-off). [A light node never fills a gap](../design/becoming-light.md). [Plain readers are given records and notes](hl7/bug-open-in-the-bridges.md). [A call that is passed on is listed twice](scopes/bug-refused-lookup-listed-as-answered.md). [A subject with two names](../checks/check-fhir.md). [A scoped read of one's own resource needs a user](scopes/bug-one-entry-opened-a-history.md). [An uncached FHIR patient is slow](../design/fhir-bridge.md). [A recovery's 4 GiB and second copy](recovery/bug-last-resort-still-open.md). ["Gone" waits for a silent node](../design/gone-only-by-declaration.md) |
| not tried | [A large refusal over gRPC has no proof](client/bug-empty-mark.md). [Training messages, fragments and ambiguous identifiers](../design/hl7-delivery.md). [A read from beyond the end needs a quorum](client/bug-paged-read-ends-early.md). [A cut-off gateway gives no evidence or metrics](keys/bug-released-key-reads-orders.md). [A lookup waits for a lost stretch](../design/index-in-the-stores.md#what-is-left). [Light nodes pass reads on while too few sign](../design/the-pass.md#what-is-left). The limit on one key's appends. The 5 s of `kestrel shut-out` |

The journal has nothing on those with no link.

## Speed and size

| Verdict | Bugs |
|---|---|
| tried, and failed | [A backlog on thin links](../design/readers-and-recovery.md) |
| partly fixed | [Waits at a replacement with sixty hospitals](../design/rehearsal.md). [Four stories miss a target](../design/readers-and-recovery.md). [A late reader with no replica](../design/readers-and-recovery.md) |
| only reasoned about | [With no archive, a replacement slows with age](../design/replacement-at-any-age.md). [An auditor's copy is never pruned](blame/bug-hung-node-slowed-every-turn.md). [Visits outlast the scope](scopes/bug-what-stays-open.md) |
| not tried | [A load's first appends wait](../checks/changed-tests-5.md#still-looser-or-still-not-run-by-ci). [A replica with a whole reader still forwards](../checks/changed-tests-5.md#put-back-and-failing). [Many replicas are sent the log more than once](../checks/changed-tests-5.md#put-back-and-failing). [A pack is sent five times](../checks/changed-tests-5.md#put-back-and-failing). Every charter stays in memory. A restore from a backup holds the log in memory. [`kestrel access` consults every digest](../design/digests-of-records.md) |

The journal has nothing on those with no link.

## Seen, and not shown by a test

| Bug | Verdict | The journal |
|---|---|---|
| A thousand members lose the floor | partly fixed | [Four collapses were mended](../design/a-thousand-members.md#what-stands-in-the-way). For the rest, cures are only named |
| Small replicas cannot feed sixty light nodes | partly fixed | [A source now asks for single entries](../design/what-a-feed-waits-for.md) |
| On starved cores, a replacement and an HL7 order waited | not tried | [Seen once each](../checks/fixes-tried-after-0a5b7b2.md) |
| An era from an old disk was slow to read | not tried | [A second run did not show it](recovery/bug-era-from-an-old-disk-was-slow.md) |
| A pharmacy's check misses its 500 ms | partly fixed | [Several causes were removed](../design/lookups-at-the-peak.md#what-is-left) |
| A scoped FHIR bridge takes six strangers' orders a second | not tried | [Only measured, with the limit raised too](../design/lookups-at-the-peak.md#the-bridges) |
| A shared folder needs one user id | not tried | Nothing |
| A consumer at a light node kept losing its leases | not tried | [Not traced](../checks/promise-check-16.md#the-consumer-was-late) |
| An acceptor went over a newcomer's limit on calls | not tried | [Only the status's advice was mended](../checks/fixes-tried-after-reading.md#advice-to-shut-out-an-acceptor) |
| The forecast of a newcomer's copying is rough | not tried | [Only seen](../checks/newcomer.md) |
| A restart of all three gave no read | not tried | [Sixteen more restarts did not show it](../checks/check-archive-rule.md#findings) |
