# Why our own checks missed twenty faults

The first version passed a hundred chaos seeds, eleven fork attacks and ten thousand simulated histories. Independent checks then got an honest node
convicted, forged an order, lost acknowledged entries and stopped the log for good. This page is reasoning about that, and has no measurements.

| Our checks | So they missed | Now |
|---|---|---|
| Our liars signed false statements, since that is what the audit is for | every attack that signs nothing false: crafted heartbeats, an unsigned list of members, an unsigned batch, a trim on the leader's word | a simulated liar garbles every field of every message, and `kestrel-lab abuse` gives one key a goal |
| The checker's readers saved evidence | that a reader with default settings did not | the attacks use default clients |
| The archive failed with errors | an archive that fails by succeeding: an empty mount point | stories with an empty, a swapped and a damaged archive |
| Benchmarks ran on loopback for ten seconds | that bytes cost anything, and every state that outlasts its cause | capped links, replicas, an archive, and a rehearsal on separate machines |
| Every log was seconds old | all that grows with age | `swap --aged` |
| Random histories covered the rules, so few had a test of their own | nine safety lines that could be deleted with no test failing | `kestrel-lab mutate` |

The common cause is that one mind wrote the system and its checks. Both held the same list of what could go wrong, so more seeds only tried that list again.

The new checks have the same weakness. The simulated liar finds the framing attack only with tricks that were written by someone who knew the attack.
And in the rewrite, [an independent check of the changed tests](changed-tests.md) found a regression behind a test that had been rewritten without its hardest case.
