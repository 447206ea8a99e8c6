# Four ways in which the HL7 bridge lost an order

An independent check found them with `python3-hl7` as the sender and the listener. Our own tests had sent only well-mannered messages.

| What happened | Cause | Now |
|---|---|---|
| Half an order was acknowledged | A frame ended at any 0x1C | It ends at 0x1C 0x0D that no more text follows |
| A listener that ignored repeats, as the guide said, dropped two orders of three | Senders choose control ids, and they clash | Delivery has its own ids, from the position |
| One message stopped delivery for good | Its MSH-15 told the listener not to answer | MSH-15 and MSH-16 are emptied |
| Training messages were stored as real | MSH-11 was not read | They are refused, and passed over in delivery |

The wrong guess behind the middle two was that a bridge should pass a message on *unchanged*. Those fields belong to one hop.
Telling listeners to go by a Z segment would have kept the bytes, but engines go by MSH-10 whatever a guide says, and a corrupt hospital could have used up another's ids in advance.

MLLP has no length, so a stray 0x1C at the end of a segment is a valid end of frame. Requiring the last segment's carriage return settles that,
but `mllp_send --loose` leaves it out. So it is a setting, [now on by default](hl7-safe-defaults.md), and without it the bridge waits 50 ms after such a frame to see whether more comes.

## A message that the listener will not take

From one answer, a bad message cannot be told from a sick listener: engines answer `AE` to both. These options were only reasoned about.

| Option | Why not, or why |
|---|---|
| Try for ever, as before | One message stops every patient's orders |
| Set it aside after a few tries, and go on | A listener whose database is down for an hour has the hour's orders set aside |
| Set it aside, go on, and retry it later | An order can arrive after its own cancellation |
| **Hold only that patient, retry, and give up only if the listener accepts others between the tries** | Built. An outage loses nothing, and a bad message costs its patient half a minute |

A corrupt key can still slow delivery with a flood of bad messages, until it is revoked and the cursor moved.

## Speed

`go test ./cmd/kestrel -run XXX -bench Delivery`, one run each on a shared machine: 760 messages a second with the cursor replaced and synced for each,
and 28,700 with it written in place and synced once a second. The price is that a power loss repeats a second's messages. Stable control ids make that safe.

## The rules in full, which the manual shortens

### Delivering messages ([hl7.md](../../docs/use/hl7.md))

- `--hospital`, `--key`, `--type` and `--addressee` choose messages. The bridge reads and verifies every entry and filters them itself, so no node can leave one out. Run it beside a replica.
  A type is `RDE` or `RDE^O11`. A third component is ignored. `--hospital` takes one name, which the log must know. For a hospital with no node of its own and no recent entry, add `--hospital-has-no-node`.
  An addressee is the name or the OID in MSH-6, in any case, such as `RIVERSIDE,1.2.3`. No list of them exists, so check the spelling. A message with no MSH-6 is then left out.
- `--annotate` ends each message with a `ZKR` segment, whose fourth field is the sender's control id, and removes any that the sender wrote.
  Where such a line may be part of a field, it stays, with its `Z` escaped as `\X5A\`.
  With `--type`, `--hospital` or `--addressee` its mark is empty, since the listener may have missed messages.
- `--connections N`, up to 32, delivers several patients' messages at once. It cannot go with `--order log`. One connection waits for each answer,
  so the listener's delay limits its rate. Ask for no more than the listener serves at once.
- `--reconnect` uses a new connection for each message. npm's `node-hl7-server` 2.5.0 needs that, or it hands earlier messages to its handler again.
- Training and test messages are passed over, unless it has `--allow-training`.
- It prints its lag in entries when that changes, at most once a second. With `--json`: `next_position`, `lag_entries`, `waiting`, `given_up`, `delivered`, `not_hl7` and `training`.

### FHIR resources ([hl7.md](../../docs/use/hl7.md))

[A FHIR resource](../../docs/use/fhir.md) may order or cancel a drug, so the listener is given each as a document: an `MDM^T02` from `KESTREL`, in UTF-8, and in its place in the order. **Show it to a pharmacist.**
Its first OBX names the hospital, the resource and its status. The second has the resource's JSON, up to 256 KiB. No dose is translated.

- PID-3 has the patient's key, with any `--authority` and `--identifier-type`. Give those with `--deliver` too.
- It has no MSH-6, so `--addressee` leaves it out. So does a `--type` that lacks `MDM`, and `--without-fhir`. It then counts as `not_hl7`.
- If the listener refuses it, it waits like any message, until you give `--without-fhir`. A consumer's instances must agree on that flag, and a cursor that has had it refuses to go on without.


[A link](../../docs/use/links.md) is delivered as one `ADT^A24` from `KESTREL`, and its undo as one `ADT^A37`. The first PID has the survivor's key, and the second the old one, each as in [a document](../../docs/use/hl7.md#fhir-resources).
A `ZKL` segment asks for a review of the orders: **show it to a pharmacist.** Do not turn an A24 into a merge that you cannot undo.

- **The listener must accept both before any system may link**, or they wait like any refused message.
- Unless you give `--order log`, a link waits for both patients' earlier messages, and both patients' later ones wait for it. After that, the two keys' messages may pass each other.
- `--key` chooses a link of either key, and not the other key's messages. `--hospital` chooses by the linker. `--addressee` leaves links out, as does a `--type` that lacks `ADT`.

### With a consumer ([hl7.md](../../docs/use/hl7.md))

The bridge is an instance of [a consumer](../../docs/use/consumers.md), and keeps nothing on disk. Give every instance the same filters and `--order`. `--hospital` and `--key` may each be given several times.
`--from-era` and `--new` are [as for any consumer](../../docs/use/consumers.md#finding-the-place).

- One bridge delivers and the others stand by. If you name `--order patient`, or give `--connections`, they share the patients, so the listener must serve all their connections.
- A message that the listener does not take is tried again for ever, at least every 10 s. Its patient's later ones wait, within [the limits](../../docs/use/consumers.md#a-webhook). With `--order log` all do.
  The retry of a message that got no answer has a connection to itself, beyond `--connections`.
  The bridge logs its id. To go on without it, settle it, and start each bridge with `--skip ID`.
- **To take over a cursor**, stop its bridge, and start one with the same flags and `--consumer NAME` added. Its folders of undelivered messages must be empty.
  Start other instances only after that, or they would begin at `--from`. Once the consumer exists, `--cursor` only says whose messages were moved away.
  An instance without the cursor and `CURSOR.unshown`, or copies of them, starts every patient's marks after the last such message.
- A restore stops it. Started again, it says from which position delivered messages may be lost. Settle those, and give the `--era` that it names.


- **A cursor that has moved under one filter refuses another**, since it may have passed messages that the new one chooses.
  The error says what to edit in the cursor: `next_position` to go back for those, or `from` to go on without them.
- A cursor of 0a5b7b2 does not say whether its key was scoped, so with a key for the whole log its marks start at its position. If it never had a scoped key, add `"key":"whole-log"` to it first.
- With no cursor file it starts at `--from`, by default 0. A second bridge on the same cursor is refused, by a lock on `CURSOR.lock`. So is a cursor that is a symbolic link. It stops at a cursor of another log, and at entries that are discarded.
- A restore stops it. **Keep the cursor, and start it again**: it goes on with its backlog, unless it had got beyond what the restore kept. Then it says what to settle, and what to set `next_position` to.
  That is a position which it has proved against the log, by the cursor and the file `CURSOR.trail`, so it may be somewhat before the loss.
  After a fork it cannot tell, and says 0. If you know where your branch was left, set `next_position` to that, and `era` to the new era.


This is for a bridge with a cursor file. While the listener takes no connection, it tries for ever. If it refuses a message or hangs up on it three times, or is silent for 30 s,
the bridge keeps the message in the folder `CURSOR.waiting`. It tries again every `--retry-every`, by default 10 s. What happens to later messages depends on `--order`:

| `--order` | Later messages | A message that the listener will never take |
|---|---|---|
| `log` | all wait, while either folder holds a message | **stops the whole feed** until a person settles it |
| `patient`, the default | only that patient's wait, so a cancellation does not overtake its order | holds up its own patient. Once it has failed three retries, with another message accepted before each, it moves to `CURSOR.given-up` for a person to settle |

Give `--order log` only if the listener depends on the order between patients. Either way a listener that fails everything for an hour gets it all afterwards,
and [an alert](../../docs/use/hl7.md#metrics) fires meanwhile.
While another patient's new message waits, the retry of an unanswered one gets only 2 s more than twice the listener's last answer took. Every third retry, and the last before it is given up, has the whole 30 s.

Each file is one message as it is sent, and its name begins with its position. **The files hold patient data**: protect the cursor's folder as you do the log.
You may move them while the bridge runs. To send a message that was given up, correct it or the listener, and move it back to `CURSOR.waiting`. To go on without it, move it out of both folders.
Leave the folder `CURSOR.unshown` alone: its empty files keep [marks](../../docs/use/hl7.md#conditions) from covering such a message.
With 1,024 messages waiting for a retry, the bridge takes only one new message for each round of retries. To pass a flood of bad ones, stop it and raise `next_position` in the cursor.
