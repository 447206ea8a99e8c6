# `kestrel actions` left out old vouches and did not say so

**How it showed.** After an anchor, an independent tester asked a spare for the actions. It listed none of the four vouches that an acceptor listed, and gave no sign. That broke promise 62.

**Cause.** Vouches are read from the charters that the node has. A spare that began at an anchor has no earlier ones. The search also ends after 8 MiB of charters, at every node.

**Fix.** If the search does not reach genesis, the answer says up to which block vouches may be missing. The command warns, and the Go client returns a `VouchesError` with the list.

**Test.** `TestANodeThatBeganAtAnAnchorSaysThatItLeavesVouchesOut`. In the tester's script the spare's list now comes with the warning.

**Cost.** One more field in the client API, `vouches_after`. Such a node still cannot list those vouches. They are in the published lineage.

## The bound of 8 MiB

A reading of the documents (K139) counted the bound itself as a breach of promise 62, since the node has those charters.

**Fix.** The search reads the whole line of charters, a megabyte at a time. The node remembers what it found, so each later call reads only the new charters, and a call that times out is not wasted.
Pages in the API were not chosen, since every caller would read the whole lineage each time.

**Cost.** The first call after a start reads every charter from the disk. That was not timed on an old log.

**Test.** `TestTheActionsListEveryVouchHoweverOld`.
