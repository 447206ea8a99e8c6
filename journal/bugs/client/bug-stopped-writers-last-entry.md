# A stopped writer's last entry landed alone

**Found by** an independent check of the writers (R05).

**How it showed.** A writer with no link sent "order", "check" and "dispense", and was stopped by a conflict. The program went on from `LastSequence` with "note". The log then had "note" and "dispense".

**Cause.** The packer still held "dispense", waiting for the number before it. It kept one chain for each id on a stream, so it signed that entry in one run with the next life's.

**Fix.** A caller that starts again begins a new chain (`chain.endsAt`): it goes back to a failed number, goes back with a link after a failure, or gives an unanswered number other bytes or another link.
The old chain keeps its failure. Beginning a new chain whenever a number goes back was considered, and dropped: entries may come out of order on a stream, and those must still wait for each other.
[The client also keeps such lives on separate streams](bug-two-writers-of-one-id.md), which protects it at a node that is not yet upgraded.

**Cost.** None measured. Entries that come in order take one comparison, as before.

**Test.** `TestAStoppedLifesEntryDoesNotFollowTheNextLifes`, in `internal/packer`.
