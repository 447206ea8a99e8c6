# The status advised shutting out an honest node

**How it showed.** In runs with overlapping replacements, crashes and pauses, the status said that an honest node was "over its limit on messages", and advised `kestrel shut-out`.

**Cause.** The limit is for keys without a seat, and each node goes by its own membership. So an acceptor's ordinary traffic is over the limit at a node that has yet to commit its seat,
and at one that has committed its release before it has heard. The sentence then stayed for 30 s. This is from reading: the runs' logs do not say which of the two it was.

**Fix.** Such a key is still held back, but is not named by a node that is behind, or within 10 s of its release. A key that gets a seat is no longer named.

**Test.** `TestANodeThatMayHaveASeatIsNotNamedForItsMessages`, in `internal/node`.

**Cost.** A key that floods is named only by nodes that hear a leader, and up to 10 s later if it has just been released.
