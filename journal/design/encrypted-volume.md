# The check of an encrypted volume

The guide asked for encrypted volumes, and nothing showed whether sixty hospitals had complied. A node must start unattended, so sealing its files inside Kestrel would stop only a stolen disk, as LUKS does, and would miss swap and dumps. So there is only a check.

## The default

| Option | Verdict |
|---|---|
| Refuse a plain volume unless told otherwise | The first plan. The guide's `join` then fails on every trial machine, and on every cloud disk or array, whose encryption the kernel cannot see. Scripts would learn to say `no` |
| Refuse only with an archive, or with seven acceptors | A guess at what is production, which surprises both ways |
| Say nothing unless asked | The usual mistake stays unseen |
| **Warn, and refuse with `required`** | Chosen. One line under `[settings]` reaches every invitation, so the consortium decides once |

A start never refuses: a changed kernel or mount must not cost a quorum. An unset policy is not written to `node.toml`, so a node can still roll back.

## What counts

The walk goes from the folder's device down through `slaves` in sysfs, and every path must meet a LUKS or plain dm-crypt mapping. One encrypted member of a volume group is not enough.
The prefix `CRYPT-` is not enough either, since cryptsetup gives it to integrity and verity mappings. A file system with no block device of its own is `unknown`, and never `encrypted`.
It has met only a mock of sysfs, and machines with no dm-crypt. It does not look at swap, or at the export of the access record.

## The status

Node info keeps its format, and heartbeats do not come from replicas. So each node adds its answer to the call that it already serves from memory, and `status --volumes` makes that call to every member.
That is a flag because a plain status would otherwise wait for each silent replica, to learn what changes only at a restart. A plain volume does not make the log unhealthy.
