# A node keeps its hospital's patients' entries

## The problem

A lookup read each entry's outline and its whole pack, and hashed that pack for one path. For an archived entry it also listed the store and read the segment's outlines.
With the store 20 ms away, a patient with ten archived entries took about 100 requests, and a node served one such lookup a second.

And once [digests were no longer copied](index-roots.md), a new node's HL7 bridge answered `AR` for any patient with archived entries while the stores were away. That broke promise 35.

## What was built

`store/chartstore` holds receipts, and `scope.Keeper` fills it with what the hospital is owed.

| Choice | Not chosen | Why |
|---|---|---|
| the index says which entries a key has, and the store only supplies them | a store that is the whole answer | it would need its own proof that nothing is left out, across links, undos, lapses and entries from before the first visit. Now a record that is missing costs a read, and never an entry |
| records in the order of the log | in the order of keys | keys arrive at random, so each entry would be rewritten at every level. In order, the oldest go a file at a time, and a copy or a restore is a range of heights |
| every block's header is kept | linking a copy through the node's own evidence | nodes drop their headers within a minute of a trim, so with the stores away nothing could be linked. A small log never drops any, and would have hidden that |
| a copied block is linked by hashes | a certificate | a lying leader can have a block certified and leave it out |
| a scoped caller is judged at each lookup, from the receipt and the visits | "it is in the store, so it is owed" | the caller may be of another hospital, and a copy may hold more than is owed |
| a restore cuts the store by a binary search of its headers | deleting it, as the index is | a year of entries would come back only from the archive |
| the visits show that a position is not the hospital's own | copying each pack's placement | a bridge looks up its own hospital's entries of a patient who was elsewhere first. Placements of every pack are most of an outline |

## What is left

- That a copy leaves nothing out is the other node's word. An entry that it hides is read from the log.
- Headers cost 2 GB a day at 100 blocks a second, however few entries the hospital has.
- A scoped node has each recent entry twice, until its retention passes it.

## The tests

`TestOrdersFlowWhileTheArchiveIsAway` wipes a node with the store away. `internal/scope/keeper_test.go` has dropped headers, six lies, a restore, gaps, a lack of room and the period.
