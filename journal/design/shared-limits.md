# Shared limits

## The problem

The limit on gaining patients was a line in each `node.toml`. A first load of 12,000 shared patients kept a cancellation away for over 14 minutes, and the only remedy was to edit and restart every source.
A light node's feed was exempt, so any scoped node's key could get round the limit.

## What was built

`Membership.Limits` has a few names and numbers, set by asks of two hospitals. No block's validity depends on one, so a node reads each from its latest membership at the moment of use.
A limit that the log has not set comes from `node.toml`, so no file has to change, and a log below version 9 behaves as before.

Sources now apply the limit on gains to a feed as to a read. **That closes the hole, and a first load can now hold up a feed too,** until two hospitals raise the limit.
A source whose sets of patients cannot date a gain counts it from the entry. To refuse would stop a feed that a majority has signed.

| Setting | Moved | Why |
|---|---|---|
| `patients_gained_per_hour` | yes | the most generous source decides |
| `replace_after`, `scrub_period` | yes | the acceptors act on them together |
| a key's rates, `others_stale_for` | no | gateway-only and light nodes apply them too, and have no membership. They also follow a machine's size, or a hospital's policy |
| `short_timers`, retention | no | they are fixed when the stores open |

## The design that is not built

Holders were to refuse a pack that gains too much, so that the writer waits and no reader does. Reading the append path found five things that it needs first. None was tried or measured.

1. **A holder that cannot judge takes the pack, and forwards it.** Copies between acceptors (`Mempool.OnCopy`) and packs that ride in a block never pass a holder's stream. A corrupt packer would choose that way, so the check belongs before a vote.
2. **What counts as a gain.** If only keys that another hospital has already, a hospital can write on guessed ids early, for nothing. If every new key, the limit bounds admissions.
3. **Whom it binds.** A pack does not say whether its hospital has a scoped key, so every hospital would be held to it, even in a log with no scoped key.
4. **Packs on their way.** Holders judge by committed blocks, and a packer may have 64 packs out.
5. **Older packers.** A client of `55d34d04` that signs for itself knows no refusal of one pack. It would send the mixed pack again, with its orders on older patients.

So two known issues stand: each source counts alone, and a hospital that gains too fast waits for its older patients too.
