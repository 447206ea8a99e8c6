# An independent attempt to read another hospital's patient, and to hide a cancellation

Neither worked with one corrupt hospital. All runs were of real processes, on three crowded cores.

## What was tried

| Attempt | Result |
|---|---|
| 41,418 entries at 1,000 a second, with a replica and an archive. Meanwhile a scoped node was killed, both were wiped, the replica was paused, and two of five acceptors were replaced | each hospital read exactly what a separate model of the rule gave (612 and 550 entries), at its node, an acceptor and the replica. So did a follower, and a webhook but for the consumer's own entries |
| Two recoveries of that log, one from the archive alone | the same |
| The scoped nodes' folders, logs and profiles, searched for the last 8 bytes of over 40,000 other entries | none found. The search found them on a full replica, and found owed entries |
| With `discard`, every acceptor replaced and the scoped node wiped | a cancellation on a patient whose first entry was discarded still came |
| Nine kinds of JSON request, with a scoped reader's and a scoped node's key, at four nodes, also in other keys' names | no payload. Keys that are not scoped got them |
| Peer messages, by reading the code only | topics are allowed by a list, and the relay and the history strip bodies by the certificate |
| A cluster of `0161e2d` | its nodes refuse a scoped certificate. After the roll a scoped *reader* is served, rightly scoped, even before the switch. A scoped node waits for it |
| The origin's node, built to drop cancellations from reads, lookups and fetches | caught and passed over, with the scoped node and without. Only `--node` at the liar missed it |
| All three acceptors so built | the scoped node stopped before the entry. But the client then took two acceptors' word, and a lookup, or a read from mid-log, missed it. The status still said healthy 12 s later |

## What was wrong

| Fault | Now |
|---|---|
| A hospital could never look up its own patient without a user, if another had written first. `Update` failed, and a FHIR client got 403 for the order that it had just created | it succeeds, limited and recorded first. The HL7 bridge judged scoped marks by that refusal, so it asks for it with `owed_only` |
| Where hospitals are scoped by default, a writer that was later given `reader` could read every patient | it counts as a new member |
| A recovery left a node's records of access in the folder that it set aside | they move with the sets of patients |
| After the loss of every acceptor's disk, `access` lacked their records and named none of them as missing | after any recovery it says that earlier records may be lacking. It cannot tell whose |
| A scoped node at protocol version 6 waited with no word of why | it logs the step to take (seen by hand; no test) |

## Left as it is

- `consortium enrol` by hand gives exactly the rights named, so a renewal without `scoped` drops it. The help now says so.
- The cost of the first fix: one entry on a key opens its earlier history with no user named. The entry, the limit on gains and the record remain.
- `TestScaleWithScopedHospitals` failed once, raced beside two other raced packages and a cluster: a node was not admitted within a minute. Its logs were not kept. Eight raced and five plain runs passed, and a raced start takes about 7 s.
