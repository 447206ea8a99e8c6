# An independent check of links, the index's stretches, records of access and covered answers

It is of the changes since `3a2b9721`, by someone who wrote none of them. Every run was of real processes on one machine.

## Found

| What | Promise | Now |
|---|---|---|
| [A refused undo undid a later link when it was sent again](../bugs/hl7/bug-refused-undo-undid-a-later-link.md) | 343 | mended |
| [A node that was cut off refused plain lookups](../bugs/client/bug-cut-off-node-refused-plain-lookups.md) | 82 | mended. On processes it failed 2 of 2 runs after 10 s, and now answers 2 of 2 after 1.1 s |
| Bridges of 55d34d04 blame the quorum for a linked patient. Its consumers deliver a link's entries as orders, and one such instance spoils a consumer's order at links | | the manual says so |

These are by design, and easy to miss:

- A node that is cut off withholds the entries that no second hospital is known to have. So promise 82 holds only if a node's end is taken to be its covered end.
- A scoped key with no user can learn which keys' hashes a stranger's chart has, by a lookup from the log's end. It is listed under each key.
- A FHIR bridge of 55d34d04 answers 409 to a plain search of a key that was ever linked, even after the undo.

## Tried, and held

| Run | What was judged |
|---|---|
| HL7, FHIR and command-line orders raced links and undos through a restore, with both releases' bridges. Three runs, 226 rounds. In two, the restore gave up acknowledged orders, 27 in all. The doomed rounds' patients were raced again | No chart had two orders. None landed twice, or after a refusal. None that the new era acknowledged was lost. Each key's lookup, the FHIR searches, and both releases' scoped reads agreed with a replay of the log |
| Both releases' bridges through a roll of five acceptors, a spare and a replica, from 55d34d04 | Each judged the other's resends, used control ids, overtaken orders and marks rightly, at four stages of the roll |
| Bridges of 55d34d04 on a patient who was linked and then parted | Only `AR` and 503 while linked. After the undo they showed and heeded the cancellations made meanwhile |
| Stretches of 4,096 positions, with links across them. Two acceptors were replaced. A restore gave up a closed stretch and an undo, while the stores kept that stretch's index. Then a restore from the archive alone | Full and scoped lookups agreed with a replay at each step |
| Consumers, full and scoped, with a refused key at a link, a discard of that link, a replacement and an undo | Neither key passed the link. The link outlived its entries, and its resend and its undo were answered rightly |
| Two of five acceptors paused, with and without the leader | HL7, scoped HL7, JSON and Python appends took at most 1.0 s. Both releases' status named the same nodes, and gave the same advice |

Not tried: Python's links and consumers beyond reading them, Kafka, a lying node beside a link, and the allowances of records under load.
`kestrel access` was only seen to list each kind of line, and to name the records that were lost with their disks.

## The tests that changed

| Test | Verdict |
|---|---|
| `ghost-ack`, `ghost-gateway`, `ghost-read` | Stricter: the ghost must be saved, the liar convicted, and the caller not answered. All three pass, and all fail once the wait for a cover is taken out. `--without-fix` does not take that out |
| `TestWhatOneMemberSaysOfItsLinksCostsOnlyItsOwnSeat` | As exact, of another rule. One member's word now costs its own seat, and makes the status unhealthy. Its silence could do as much before |
| `TestTheStatusIsNotHealthyWhileAReplicaHasALastingFault` | Stricter: `--wait` must fail too. The fault begins later, since the cluster would otherwise never start |
| The tests of a short index | As strict. They run on a log that discards, where an index still forgets. The old numbers, 30 and 34, are still required there |
| Python's `test_a_lookup_goes_on_from_nothing_of_another_era` | As strict. Its planted progress follows the table's new key |
| `TestWhatARevokedNodeGaveWhileItWasCutOffCanBeImported` | It had been changed to ask for proofs, which hid the second bug. It makes a plain lookup again |
| The tests of `index/check.go` and `server/access` | Their subjects are gone. By their names, heirs are in `index/intake_test.go` and `disclosure/export_test.go`. The bodies were not compared |
| `TestOrdersFlowWhileTheArchiveIsAway` | Eased when this was checked: a new replica no longer judged an old patient while the archive was away |
