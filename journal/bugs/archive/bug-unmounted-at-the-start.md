# A folder that was unmounted at the start was taken for wiped

A place with no marker is begun afresh after 10 s, if the other stores have everything. A node knew an unmounted folder only by having seen its marker on another file system, in the same process.
So an acceptor that started first marked the empty mount point, and the cluster filled it. The log then counted a copy that the next mount hid.

| Option | |
|---|---|
| A node that has not seen the marker leaves a folder to an operator | safe, but a folder that is wiped while the cluster is stopped is then not filled |
| The log records the file system | each machine has its own numbers |
| **The first, and each node saves where it last saw the marker** | one small file, which is written only when that changes |

A newcomer, and a node whose reboot has renumbered its mounts, do as in the first. So does a restored node, except in a `dev` cluster, whose folders are taken on trust: the drills of `dev restore` wipe a store too. A bind mount from the same file system still looks like no mount.
