# A store left the list too soon

**Found by** [an independent check](../../checks/check-two-stores.md), in reading `f644e7b4`.
The runbook tells an operator to keep a dropped store until the status no longer shows it. So whatever only that store has at that moment may be deleted.

## It withheld the only copy

A store that will not give an object, as cold storage will not, is found wanting like one that has lost it. Those blocks then pass from its `Has` to its `Damaged`.
The rule for leaving looked only at `Has`. So the failure to copy a block was itself what let the store go.

Three real nodes had one store and `copies 1`. One object of bodies was moved aside, and the operators ran `archive add second` and `archive drop main`.

| | `main` left the list | The object was put back, and `second` alone gave |
|---|---|--:|
| before | within a second, while no store had 29 blocks | 0 of 180 entries |
| after | 3 s after the object was put back | 160 of 160 |

A leaving store now stays while it is damaged in a trimmed block that no heir has. The status goes on naming the damage, and `lost=` or `--gone` ends the wait.
That alone would wait for ever, since nothing read a leaving store's damage again, and a store is a source only of what the log says it has. So the leader now mends just those blocks there.

Waiting until the heirs have every trimmed block was the other choice. But a store that was added by mistake would then be held by a loss that it never had a part in.
The simulator could not find this: it has no store that withholds an object and later gives it.

## Its heir was only a backup

The log knows nothing of probes, so a store that allows deletes counted as an heir. After a move to a bucket with the wrong policy, any one node could have destroyed entries that had been safe.
This was shown in a unit test only. Acceptors now witness no stocking of such a store while another is leaving, and the leader asks for none. The status already names the flaw and its cure.

That left a store whose policy was loosened after its stocking. The other went by itself with the last block's copy, which may be weeks later.
To witness the stocking last would not do with two heirs, since one waits for the other. So leaving is now a finding of its own, `Inherited`, and each witness counts only the heirs that pass its probe at that moment.
A probe is up to a minute old, as it is for a trim.
