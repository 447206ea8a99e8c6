# Sites and drains

## Sites

An independent check put three of five acceptors in one site with `member replace`. The status said "Healthy", and that site's loss stopped the log.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Whose word is a site? | the node's, in its node info | A field that two hospitals set. It would go stale when a machine moves, and a stale site is a false "healthy". A node that lies about its site can make the log unhealthy, as it can by stopping. If the lie blocks its replacement, revoking it takes its site out of the count |
| Which members count towards three sites? | those that are seated, and spares | All. A replica's site defaults to its hospital, so a log with acceptors at two sites would be unhealthy for good, with no command to mend it |
| Counted before the change, or after? | before | After. Replacing the third site's only node would lift the very rule that should refuse it |
| What may a broken log do? | anything that does not add to the site's lead, and go back to the certified group | Only changes that mend it wholly. Four of five in one site takes two steps, and a mending swap whose newcomer died could never lapse |

## Drains

The only gate for a restart was the status. It reserved nothing, so several hospitals could pass it at once. It passed with a hospital's other node down. A patch longer than `replace_after` used up a spare, and the node came back released.

| Question | Chosen | The other way, and why not |
|---|---|---|
| Who grants a lease? | a deed: most acceptors each look for themselves | The state alone, which cannot see who is down. Or the client, as for a revocation, but then no one grants the next turn while commands wait |
| Who signs the ask? | an operator of the hospital, or the node itself | Only an operator. Each machine would then hold a key that can replace any member, just to reboot |
| How does an acceptor know that a replica is up? | it probes it, and the answer says "ready" | The word that comes up the relay tree. That is seconds old, and says nothing of catching up |
| Is there a phase for a node that is returning? | no: it counts as away until the acceptors see its seat and its whole copy | A phase in the log would say the same, later |
| When does a lease end? | when most acceptors find it over, each by its clock or its own count | By the blocks' time. One leader can put that a day ahead, and an idle log has no blocks. By count alone, each restart of a witness would prolong it |
| May one that cannot be spared hold up the line? | no | Strict order. A hospital whose other node is dead would stop everyone's night |
| May a node that is down be drained? | no | Its hospital could keep it from self-healing for ever |
| Which healed nodes become spares? | those with a drain in the log | All. The key of every dead machine would then go on reading the log |
| A hospital with one node | is granted, and told what that costs | Refused. No wait can help, and the unit would then stop with no turn at all |

The record of actions holds 1,024, and sixty hospitals make 240 a night. So drains are forgotten first.

[An independent check](../checks/check-drains.md) shortened the unit's lease, and weighed the last two rows again.

### What was measured

All on four cores of a shared machine. The figure is the longest gap of any hospital.

| Scenario | Gap | |
|---|---|---|
| `patching`: 22 nodes, 800 appends a second | 1.79 s, which fails | The cores were full. One hospital had a gap of 0.87 s before the first drain, and the simulated network ran 318 ms late. Every other rule held |
| the same, once a drain waited for the node's clients to move | 2.03 s, which fails | A fixed second had stopped nodes under clients that were still moving, with gaps of 1.3 to 1.8 s. Now all but two gaps over 1 s were at the leader's death. Gaps of 0.8 s came with no fault |
| `patching-small`: 14 nodes, 200 a second | 0.53 s before that change; 0.88 and 0.48 s after it | Seeds 1, 2 and 3. It was written after the first failure, and does not take the place of `patching`, which has yet to run on a machine with room |

The simulator's night passed 90 seeds. It failed when the reserve, the test of seats or the hospital's rule was taken out.
