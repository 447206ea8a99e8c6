# The HL7 bridge's defaults: the last carriage return, the log's order, and the cursor

A review of the known issues, and a trial by a new user, found ways to lose or repeat an order with no flag given.

## The last carriage return is required

A stray 0x1C at the end of a segment, and then a stall of over 50 ms, had the first part of an order acknowledged. We looked for a rule that would keep
`mllp_send` and `node-hl7-client` working. Both strip the last carriage return: we read the first's source, and ran the second.

| Option | Why not, or why |
|---|---|
| Wait longer | Up to the stall, the cut message and a whole one are the same bytes. Any wait only moves the gap, and every such sender pays it |
| Judge by the message's structure | The segments that are lost, such as RXR and NTE, are optional |
| Answer `AR`, and take the message if a new frame comes next | Sound, since that proves the first frame whole. But neither client resends |
| **Refuse, and name `--require-final-cr=false`** | Built. Those two clients need the flag |

A line feed counted as the last line end too, though in a message of carriage returns it is a field's text. It no longer does.
What is left is MLLP's own: a line that holds only 0x1C is exactly a frame's end.

## One connection keeps the log's order

Other patients' messages passed a refused one. Holding the cursor at the refused message was the plain way, but a person could then get past it only by stopping the bridge
and editing the cursor. So the message goes to the waiting folder as before, and nothing new is sent while either folder holds a file. The alert, the retries and
moving a file away work in both orders, and folders that `--order patient` left are sent first.

The cost is that one bad message stops a feed, so the guide advises `--order patient` for pharmacies. Several connections imply it, since they never kept more.

## Messages are not annotated

The plan was to annotate by default, so that a listener always has the sender's control id. It was built, and taken out.
A delivered message is promised to differ only in its control id and line ends, and an independent check that compares the list of segments failed on the `ZKR`.
No order is lost or misread without it.

## The cursor

| What happened | Now |
|---|---|
| With a misspelt `--hospital`, the cursor passed 7 messages, which were not delivered after the correction | The name is checked before a cursor is made |
| The same with `--key` or `--type`, which nothing can check | A cursor that has moved under a filter refuses another, until a person chooses to go back or to go on |
| Two bridges on one cursor delivered 200 orders 400 times | A lock |

Going back unasked would have repeated any number of messages. A second bridge could stand by, but one that was meant for another listener would then take the feed
at the first's restart, so it is refused. The lock is `gofrs/flock`, since the nodes' own lock does nothing on Windows, where the bridge is offered too.

## Refusals that rest on no entry

Each `AE` was read against the rule that it must hold of every earlier copy. Two kinds do not quite.

- A mark beyond the end of the log. `AR` would be worse: the sender would repeat the message until the log had grown past the mark, and then it would land.
- A refusal by a flag or by a newer release. Tried: three messages that the last release had stored got `AE` when they were sent again after the upgrade.
  So a hospital's bridges need the same flags, and senders should settle their messages before the bridge is upgraded.

## The default became each patient's order

With the log's order as the default, any hospital's writer could stop another's pharmacy with one message that its listener refused, until a person moved a file. That is worse for patients than a change of order between two of them.
So `--order patient` is the default. `--order log` stays, and so does its limit, which is in the threat model.

Changing only the flag's default would have done more than that. A new consumer would have had 16 shards, so its messages would pass each other with no refusal, and a standby bridge would open a second connection to a listener that may serve one.
So a consumer has one shard unless `--order patient` is named or `--connections` is given, as before. Until a message is refused, a listener sees no change. `TestByDefaultARefusedMessageHoldsUpOnlyItsPatient` shows the rest.

With `--consumer`, [64 refused patients](../bugs/sink/bug-refused-entries-stop-a-consumer.md) still stop that shard. With a cursor file, 1,024 slow the feed to a message for each round of retries.

## The rules in full, which the manual shortens

### Security and limits ([hl7.md](../../docs/use/hl7.md))

Whoever the bridge serves writes as your hospital. So its addresses must be loopback, unless you give `--insecure`, or `--tls-cert`, `--tls-key` and `--tls-ca`.
On loopback it serves only processes of its own user, of root, and of those in `--local-user`, such as `--local-user mirth`. It hangs up on any other, and logs that user's number.
Only Linux tells it the user. On other systems it serves every local caller, and warns of that.
With TLS, each sender, the listener and Prometheus must show a certificate from that authority. It must be your own: the consortium's root is refused, since it has signed every hospital's keys.
The bridge logs no part of a message, and no reason that a listener gives.

A message may have 1 MiB, and 30 s to arrive. A listener has 30 s to answer. The bridge holds 1,024 connections, or half of its limit on open files if that is less.
When it is full, it closes the longest idle connection of the machine that has the most, and logs that machine's address. It refuses a new one only if no machine with as many has one idle.
With TLS those are only senders that have shown a certificate. Of up to as many again that have not, it closes the oldest.
A message costs an append and, unless this bridge wrote its patient's last entry, a fresh lookup of your own hospital's entries for the patient.
A batch of several patients costs a commit, and a lookup of each one's links. In a batch, a cancellation before another patient's new order costs one more. A condition costs a second lookup, as far as the first entry that fails it. A message that has a condition or places an order costs one more, for its notes.
With no node of your own hospital in reach there are no digests, and archived entries can take longer to read than `--timeout`. The message then gets `AR`, and its resend to the same bridge goes on from there: the bridge keeps up to 128 MiB of slow lookups in memory.
A node of your own hospital allows one certificate about 10,000 lookups a second, and any other about 5,000. For more, run more bridges, each with its own profile.
[The figures](../../docs/reference/performance.md) have one bridge's rates, in and out.
The journal has the reasons, for [resends](hl7-resends.md), for [delivery](hl7-delivery.md), for [the defaults](hl7-safe-defaults.md), for [character sets and line ends](hl7-text-forms.md), for [orphans](../bugs/hl7/bug-orphan-landed-after-its-cancellation.md), for [batches](hl7-batches.md), and for [merges](links-in-the-bridges.md).
