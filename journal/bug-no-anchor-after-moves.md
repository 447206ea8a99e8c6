# The registrar cannot sign an anchor once every node has moved

**This is open.** Nothing is lost or wrong. It breaks promise 59.

**How it showed.** In `outside/run 304 all-moved`, three acceptors changed their addresses one at a time. The log went on and was healthy, but `kestrel consortium anchor` said for 45 s that no node answered.

**Cause.** It dials only the addresses in the enrolment requests, [as the last resort once did](bug-recovery-used-old-addresses.md), and takes no profile. By the code, new profiles get the same old addresses.

**Tried.** No fix. One running node that is still where it was enrolled is enough: after a replacement the command worked again.

**Test.** `TestKnownBugNoAnchorOnceEveryNodeHasMoved`.
