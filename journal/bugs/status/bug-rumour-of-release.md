# Any node could tell a leaderless member that it was released

**How it showed.** While no leader was heard, a spare's key posed as a leader and said that a member was released. The member turned its clients away, and logged that
it might be switched off, just when the log needed it most.

**Cause.** A node that was down at its release may know none of the present members, so the status passed on the word of any self-styled leader as a release.

**Fix.** That word is now only a sentence in the node's problems, with its source. A node takes itself for released by its own log, or on the word of two nodes of which one is seated.

**Test.** `TestAKeyWithNoSeatCannotTellALeaderlessMemberThatItIsReleased`, in `internal/lab/sim`.

**Cost.** A node that was down at its release, and can reach none of the members that it knew, says that it has no leader and that others call it released. It no longer says that it may be switched off.
The status at any present member does.
