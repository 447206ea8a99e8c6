# A review of lost renames, faults of a bucket, and upgrades

An independent check tried to lose an entry, get a wrong answer or wedge a node through storage. It found [faults of a store that passed for the archive's end](../bugs/archive/bug-store-fault-passed-for-the-end.md),
and [files that a power cut could undo](../bugs/storage/bug-saved-files-not-durable.md). Most of the trials below were run once, and are not in the suite.

## Power cuts

| Tried | Result |
|---|---|
| The block store, killed at each change, started again with nothing synced, and cut off at each change of that start and after it. Each unsynced name and sector is kept or lost by itself. 6,534 disks | Held. What a start had shown was still there |
| The same for the pack store, with drops and reused files. 3,654 disks | Held |
| The index with each of 256 subsets of its files deleted, as an interrupted rebuild leaves it | Held |
| `consortium recover --new-root`, stopped at five points | Each could be signed again, some only with `--profile`. The era's file is written before the new root key, so the runbook now says not to use the file of a run that was cut short |
| The calls of `append`, `read` and `evidence export`, traced | Names were not synced. Fixed |
| By reading only: the signer's state, which is a record of the journal; snapshots' chunks; the charter store; the alarm; the folder archive; a recovery's marks and set-aside folders; the HL7 cursor; invitations | Nothing found, but for the bridge's undelivered messages |

By reading, a node does not sync the name of a data folder that is already there. If another program has just made it, a power cut may by POSIX lose it whole, which counts as a lost disk. That was not shown.

## A bucket

Seventeen kinds of wrong answer were each begun at every request of a read, a restore and an audit that had something to return, and lasted for a few requests or for good.
Three of them (a cut body, an object with no length, a listing that lags) were swept only after the fixes. Those that had cut a read short were swept again then. Only the listing that lags still does.

| Answer | Result before the fixes |
|---|---|
| 200 with an error or a page, for a listing or an object; 404 or an empty body for an object that is there | Silently short. Fixed |
| 403 for the last segment, which then passes (a test of its own) | A read was silently short. Fixed |
| 503, 307, `NoSuchBucket`, an empty body for a listing; 400, 403 or 404 for listings and objects alike | Held |
| A listing that lags; a marker that lands late where `If-None-Match` is ignored | [Open](../bugs/archive/bug-store-fault-passed-for-the-end.md#what-is-left) |

After the fixes, three acceptors with a retention of 4 MiB took 30,000 entries and a replacement. One request in eleven got such an answer, a cut body, or a put that landed 4 s after its error.
Ranges were ignored, and listings came five names at a time. Every entry was read back, during the faults and after them, and from the archive alone once they had ended.
While they lasted, a read of the archive alone failed each of twelve times, and said so. A bare 404 for the marker makes the status say for a moment that there is none.

## Versions

| Tried | Result |
|---|---|
| This program on a folder of `0ec0944` | Refused with both versions named, and no byte changed |
| `0ec0944` on this program's folder | Refused at `node.toml`, and no byte changed |
| Either's client against the other's cluster | Fails with "malformed encoding" and code 75. Nothing was appended |
| Either's reader on the other's archive; this verifier on an old receipt | Refused, but as damaged or not valid. The formats had changed and their version numbers had not. Nothing was released, and [the changelog](../../CHANGELOG.md) says that there is no migration |
| A cluster rolled from `d66f0af` to this program and back, under appends from both | Held |

The switch of the protocol version was only read. Nothing was found beyond what [the protocol](../../docs/design/protocol.md#upgrades) states.
