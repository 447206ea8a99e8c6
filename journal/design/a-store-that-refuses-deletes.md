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

## The names that the policy allows

Puts are allowed only under the names that Kestrel uses, since MinIO lists nothing in a folder once an object has that folder's name. The first pattern covers every folder, `index/` and `groups/` among them.
