# Protocol 9

## The problem

Release `55d34d04` had 36 known losses and wrong answers, and most needed a new format. Its peer messages could not grow, so three fixes had hidden new meanings in old fields.
Clients of that release parse genesis, entries, pack headers, summaries, skip reasons, headers, charters and node info, so none of those may change. They do not parse control records.

## What it has

| Part | Format |
|---|---|
| Messages that can grow | any peer message may end in tagged fields, which a reader skips if it does not know them |
| The stores | `Membership.Stores` and `Copies`, five new facts, and four commands of two hospitals |
| The stores' word on the groups | `Store.GroupsAt` and `WaivedAt`, the fact `Chartered`, a command to waive a store, the messages `Withheld` and `Vouched`, and `groups/`. See [the design](stores-witness-the-groups.md) |
| The deal of the pairs | `Membership.DealtAt` and `LastDeal`, which each block derives. See [two liars across a deal](../bugs/archive/bug-two-liars-across-a-deal.md) |
| A store's leaving | the fact `Inherited`. See [a store left too soon](../bugs/archive/bug-a-store-left-too-soon.md) |
| A pending revocation | an ask, and the deed `Enforce` |
| [Links](links.md) | bits 60 to 62 of a mark's era; the detail of a `bad mark`; pages of 48-byte records among a snapshot's chunks; `Membership.Linkers`, and a command of two hospitals |
| Room on the disks | two tagged fields of a heartbeat |
| The index's roots | a commitment at the end of the state's head, and its chunks after the links'. See [the roots](index-roots.md) |
| Late records of access | version 2 of a batch. See [the records](../bugs/scopes/bug-records-were-dropped-for-room.md) |
| Countersigned sets of patients | `Membership.SwitchedAt`, and the signed kind 25, which no block holds. See [the design](countersigned-sets.md) |
| [Feeds](the-pass.md) | `Scopes.ByDaysFrom`, and the day of each period; the signed root, which no block holds, with a hash of where its epoch's blocks begin; the peer topics 11 to 13 |
| [More hospitals](more-hospitals.md) | no field: a larger bound, and a rule for settling few rows |
| Signed positions of a key | the signed kind 29, which no block holds. See [lookups at the peak](lookups-at-the-peak.md) |
| [Sealing](sealed-archive.md) | `Membership.Sealing`, the facts 22 to 24, two commands, the signed kind 27, the custody reports 8 to 10, objects of version 4, `keys/`, keys at the end of a recovery's plan, and a name in full nodes' certificates |
| [Endorsements](endorsed-nodes.md) | the signed kind 28, which no block holds, and which covers a nonce |
| [A seal over a restore](../bugs/recovery/bug-restore-undid-the-seal.md) | the facts 25 and 26, and `Sealing.StaleUntil` and `InDoubt` |
| [A leaver's release](../bugs/scopes/bug-released-leaver-had-a-voice.md) | `Member.ReleasedAt`, for each member with no seat |
| The lift | a block of a log below 8 may name 8. See [the floor](the-floor.md) |
| [Sites](drains.md#sites) | no field: a rule on each member's node info, and one more refusal |
| [Drains](drains.md#drains) | `Membership.Drains`, the deeds `Grant` and `Expire`, two commands that a node may sign for itself, three refusals, and three tagged fields of a heartbeat, of which one says that its sender signs the feeds |
| [Shared limits](shared-limits.md) | `Membership.Limits`, and a command of two hospitals |
| [A removed hospital](removing-a-hospital.md) | `Membership.Removed`, a command of two hospitals, and three refusals |
| [Outlines off](outlines-off.md) | `Membership.OutlinesOff`, a command of two hospitals, one refusal, the change `EndOutlines`, and a name in seatable nodes' certificates |
| Forgetting | the change `Forget`, and two numbers at the end of the state. See [the journal](../bugs/recovery/bug-lost-outline-stops-a-restore.md#going-on-past-the-hole) |

A disowned era and a revocation's note needed no field: the first is a later era, and the second an admin request that no block can hold.

## Choices

**One set of blocks for each store.** The first sketch had the trim name its stores, and kept a list of what each store lacks. That leaves no place for the progress of a store that is ahead of `KeepFrom`,
as a backup always is, and as one store is while the other is away. Release `55d34d04` found that from the store's listing, and uploaded everything again afterwards.
With a set `Has` that reaches above `KeepFrom`, a backup, an outage, rot and a new store are one case, and the trim, its witnesses and the heartbeat did not change at all.
It costs two more deeds for each trim: about twelve a second, of four signatures each.

**Names in the log, addresses in each node's settings.** With addresses in the log, a store could be added with no restart. But two operators could then have every node send all patients' orders to a host of their choice,
or write to a path on another hospital's machine. Endpoints also differ from site to site.

**The first list comes from a majority's settings,** and not from the first block or from the command that switches. The first block is the leader's word, and has no witnesses.
A command such as `upgrade 9 copies=1` is malformed to a program of version 8, which would record a refusal where the new one records an ask. Their states would differ, and no node could roll back.
A majority of the acceptors is of two hospitals at least, and the same rule serves a new log, an upgraded one, and one that is given its first archive.

**The switch cannot stop the drops.** The client refuses it with the step. A client of `55d34d04` does not, so the state also refuses a first list that lacks `main` or has too few stores, on a log that has trimmed.
Such a log goes on reading back until the settings are mended.

**New verbs begin as no old one does.** `add the store x` would have parsed as adding three members, and an old block with that text must be refused for the same reason as before.

**A store that is gone for good** cannot be compared with the others, so its drop would never end. That takes a command of its own, `drop --gone`.
