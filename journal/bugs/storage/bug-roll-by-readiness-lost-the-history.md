# A roll that waited for `/readyz` lost every entry

**Found by** a check against other projects' reports (Q16).

**How it showed.** Three nodes with no archive were erased in turn, each as soon as the last was ready. None of 1,000 acknowledged entries could be read afterwards.

**Cause.** An empty node was ready in 0.4 s, once it heard a leader and was within 2,000 blocks of it.

| Option | Result |
|---|---|
| Ready only while the cluster is healthy | One dead node takes every node from its clients, and no roll can mend it |
| Ready only while this node is whole | Overload or rot can take every acceptor away at once, and history that is lost does so for good |
| **Ready once this node has been whole, or no one gives what it lacks** | It waits only for this node's own work |

**Fix.** A node must first know its roles, since an empty disk shows the founders'. A member then needs its seats, and an acceptor its history.
In the same roll, with 50 MB over 40 Mbit/s, each node was ready after 23 s, and all 1,000 entries were read.

Readiness cannot see another hospital's dead node, so there is `/safe-to-stop`. The leader's last verdict would do for it, but stays healthy for 200 ms after a death.
So the call commits a block, as the status does, and waits for a verdict on that. Anyone may call, so a node commits four such blocks a second at most, and none while the cluster is known to be unhealthy.

**What is left.** Two hospitals that ask at the same moment both get 200. A node whose copying is stuck is ready, though the node that has its history may only be cut off. `/safe-to-stop` fails then.

**Tests.** `TestAnAcceptorIsReadyOnceItHasItsSeatAndAllHistoryThatCanBeHad`, `TestAnEmptyNodeIsNotReadyUntilItKnowsItsRoles`, `TestARollThatErasesEachDiskAndWaitsForAProbeLosesNothing`.
