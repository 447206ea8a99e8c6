# A store that refuses deletes

## The problem

Every node has the archive's keys. Once the nodes had dropped a block, one corrupt node could delete its only copy, and the status only noted that.
`TestKnownBugOneNodeCanDestroyAnArchiveThatAllowsDeletes` showed it. The status advised a policy that refuses overwrites, and a user found that MinIO rejects the key that it needs, `s3:if-none-match`.

The rule is now that an entry leaves the disks only for a store that refuses deletes.

## What to do with a store that does not

| Option | Outcome |
|---|---|
| Count it as away. This was the first prototype | Safe, and short. But an upgrade would end all copying at a site with a folder, so the site would lose its only copy off the nodes. By the code, the scripts for P3, P4 and P5 could not pass either: their store allows deletes, and they want it written to |
| Let `KeepFrom` rise, and only refuse to drop | Not built. A newcomer copies only what its retention covers, and a release does not wait for it, so a few replacements would still leave the store with the only copy |
| **Keep it as a backup** | Chosen. The log is copied, `KeepFrom` stands still, and the acceptors hold everything |

The archivers used `KeepFrom` as their shared measure of progress, and work only 96 segments beyond it. A backup needs another measure.
Their own attestations will not do: a node that missed one would upload for ever what the others had forgotten, and a restart would begin again at block 1. So they list the store, once a second.
A liar can fool that listing and leave a gap in the backup. No entry rests on it. When the store becomes protected, everything above `KeepFrom` is uploaded again and checked in the usual way.

The first version uploaded three segments again at a restart, in one run of its test. A tick read "not a backup" just before the first probe ended, and the marker just after. It now reads the marker first.

The cluster stays healthy, with a note and a warning in each log, as it does with a retention and no archive. `KestrelDiskFilling` covers the disk.
It is unhealthy if the log has ever trimmed to the store, which may then have an only copy.

## Versions

In a versioned bucket a delete succeeds by adding a marker, and an overwrite by adding a version. Object Lock changes neither.

| Option | Outcome |
|---|---|
| Count both as destructive | No MinIO bucket could ever pass |
| Read through both | Every listing would be one of versions, and a marker from `expire=` would look like an attack. Not built |
| **Refuse deletes by policy, and read through overwrites** | Chosen. Names hold sizes and hashes, so versions are listed only when an object is wrong. A sound archive costs no extra request |

**A wrong guess:** that versioning and a denial of both kinds of delete protect a MinIO bucket. With that policy, on MinIO 2025-01-20, a put with `?versionId=` replaced each version in place, and the archive could no longer be read.
The bucket with Object Lock survived. The policy now denies a put that names a version, and the probe tries one. SeaweedFS 4.18 was tried only with that statement.

**A second wrong guess:** that a store which refuses `DELETE` refuses deletes. SeaweedFS judges `POST ?delete` by the bucket's name alone, so a denial for its objects let a batch through, with Object Lock too.
The policy now denies deletes on the bucket as well, and the probe tries a batch.

The probe asks whether versioning is on instead of overwriting, or each node would add a version a minute for good.
SeaweedFS denied everything to an identity whose policy was in its static configuration, so there the statements are the bucket's policy.

## Real stores

| Found | Cure |
|---|---|
| Object Lock wants a digest | `Content-MD5` on each put. Its cost at the peak was not measured |
| SeaweedFS repeats the name to start after | A listing passes over whatever was not asked for. A new name out of order is still an error |
| One `503` ended a restore | One loop of retries around each whole call. The client's own would not cover an answer that breaks off. A put whose answer was lost then finds its own object, which counts as success |
| Cold objects were "lost" | They are "withheld", and still stop drops |
| A wrong clock or key passed for a refusal | Such errors say nothing of an object or a policy |

## Rot after a read-back

A segment is read back whole before its first block is dropped, and that was remembered for the rest, which a quiet log drops hours later.
Dropping whole segments at once would tie the disk's segments to the archive's. Instead, the read counts for the rest for only 30 s.
Rot after the last copy is dropped remains a limit: the store must be durable in itself.

## Development clusters

Rewriting `node.toml` at `dev up` would miss a node that is started by hand, and the last release refuses a file with the new setting.
So a development cluster is known by the name in its root certificate, and a file has the setting only if someone has set it.

## In detail, at protocol version 9

### The probe, passing errors and false objects

[The runbook](../../docs/operate/runbook.md#a-bucket-that-refuses-deletes) has a policy. MinIO (2025-01-20) and SeaweedFS 4.18 are tested with it: plain, versioned and with Object Lock. Both need versioning to count as protected. Amazon's own store has not been tried.

Storage classes that answer a plain read will do: at Amazon, Standard, the two for infrequent access, Glacier Instant Retrieval, and Intelligent-Tiering without its archive tiers.
Those that need a restore first will not, such as Glacier Flexible Retrieval and Deep Archive. The scrub reads old objects for ever, which colder classes charge for.
No lifecycle rule may expire a version, current or not, sooner than `expire=` says, and none at all outside `outlines/` and `bodies/`.
The probe takes a rule that moves objects to any other class for one that deletes them, but for Google's Nearline and Coldline. That includes MinIO's remote tiers, and a rule with an action that it does not know.
It cannot see whether Intelligent-Tiering has archive tiers.

Each node that has the address tries once a minute, with its own keys, to delete and to replace `LOG-ID/probe`. So all of them need the right to write.
It also reads the lifecycle rules and, except on SeaweedFS, tries to hide `LOG-ID/probes/probe` behind an object `LOG-ID/probes`. A copy of a store needs neither object.
It passes over rules for tagged objects, since it tags none.
The probe tries only those names, and sees no right to change the bucket's settings, and no other party's keys. The policy must cover those.

**A store that fails the probe, as every folder does, is only a backup.** It is still given everything, scrubbed and mended, but no trim and no drop counts it, and nor does a store that is leaving.
The status notes that. If the log has already left entries to that store, and too few others are protected, the cluster is not healthy. Once the store passes, all that it has above `KeepFrom` is read back again.
`history.deletable_archive = true` on every node accepts such stores, and any one node can then destroy every copy of an entry. A `dev` cluster accepts them by default.
That setting lets no [header](../../docs/design/archive.md#old-headers) go.

A request that meets a passing error, such as `503 SlowDown` or a broken connection, is tried again: by a node for about a second, after which it reports the failure and tries later, and by a command for about eight.
A store that finds rot in its own copy answers in the same way: MinIO says `503 SlowDownRead`, or breaks off. So an object that still fails just after the store has given the marker counts as withheld, and nodes upload it again. So does a file that gives an I/O error.
If the scrub fails in any other way for 30 s, the cluster is unhealthy.

A corrupt node can put anything in the archive, so readers treat it as hostile. A read follows no link out of the folder, opens only plain files,
takes no more bytes than the name or the verified outlines allow, and ends with its timeout.
A false object is passed over, and so is one that the store will not give. If no other object has those blocks, the read fails and names it.
An audit fails in the same way at such an object under `evidence/`, until an operator restores or removes it.
A read with no cluster, and a restore, stop at an object that is named as of an era whose recovery they cannot find, since that era may have given up blocks. `--unlinked` and `--declare-lost` go on past it, and name it.
A corrupt node can still fill the store, and slow reads with false objects until an operator removes them.

## The names that the policy allows

Puts are allowed only under the names that Kestrel uses, since MinIO lists nothing in a folder once an object has that folder's name. The first pattern covers every folder, `index/` and `groups/` among them.
