# Records of access that outlive their node

A node's record of access was a plain file, off by default, unsigned, and gone with the node. Nodes are replaced several times a day, so nobody could say who had seen a patient.

## Where the records go

Only the last of these was built. The others were set aside on paper.

| Place | Against it |
|---|---|
| entries in the log | Released readers and bridges would take them for orders. `discard` drops them. Every node pays for each, and a lookup would need a quorum |
| control records in blocks | the same, but for the readers; and every scoped node would read every hospital's users and purposes |
| the archive | A log need not have one, and a scoped node has no credentials for it |
| **the acceptors' disks, by a call of the client API** | One more thing to copy to a newcomer. But acceptors see everything anyway, and it changes no peer message and no state |

## Decisions

- **A chain for each run.** One chain for a disk would sign a number twice after a restore. A run's first batch names the last on the disk, so a lost or old disk shows as a break.
  A run opens and closes with a batch, even an empty one. Otherwise a node that gave entries and died before its first batch would leave no trace. The price is a `missing` line for every crash.
- **Two series for each node**, and the largest series loses its oldest file. So a flood of routine lookups drops neither another node's records nor its own node's lookups out of scope, and the drop is reported.
- **A store is a bag of batches**, and an offer is a set of ranges. A cursor for each chain was the first idea. It fails for an empty newcomer that hears first from a node which has dropped its old batches: it would never ask for those.
- **Two keepers, which pass records on.** With all seven, each acceptor would have a connection from every node.
- **A lookup out of scope waits for one other hospital's acceptor**, and not for a majority, so it works with no quorum.
- **Reads are ranges**, matched with the patient's positions at the search. A hash for each entry given would be 2 MB a second for one full reader at the peak. What a scoped node takes is not recorded, since the log implies it.
- **The answer is two acceptors' word.** Batches name other patients, so a scoped asker cannot be shown them.
- An operator with no right to read is held to its hospital's patients. Otherwise each scoped hospital's operator would be the way round the scope.
- Gains come from the key's entries, and from the hospitals' sets only if the index is short. Asking the sets makes a node keep them for good.

## Measured

Three cores of a shared machine, seven acceptors, one run each.

| | |
|---|--:|
| noting a routine lookup | 0.5 µs |
| a lookup at an acceptor, with a key that is not scoped: median, p99 of 300 | 0.22 ms, 1.4 ms |
| the same out of scope, with its two syncs | 2.4 ms, 7.2 ms |
| a search of 20,000 batches, 7.6 MB, in memory | 59 ms of processor time |
| `kestrel access` on five nodes | 50 ms |

By that rate a full store of 1 GiB takes 8 s to search. The cost to appends at the peak was not measured.

## Wrong guesses

- Background pushes first tried another keeper after 200 ms, as a waiting lookup does. When acceptors are slow, that has every node shake hands with all seven. They now wait 5 s.
- The FHIR bridge looked up a cached chart's last entry for each reader. Once the hospital has written, that entry is in scope, so the earlier ones were given with only a routine record. It now looks up the first as well.

## Not done

- Old records are dropped, and not archived. There is no index by patient.
- A release does not wait for the newcomers to have the records. With all three acceptors replaced in one step, and killed and erased as the command returned, a small store survived six times of six. A large one would not.

## Sizes

A routine lookup takes from 16 bytes, one out of scope about 550, and a node with a reader that follows the log 0.6 MB a day.
