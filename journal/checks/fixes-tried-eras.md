# The fixes for second recoveries were tried

An independent tester tried `eb0c08c`, `b164a32`, `18c4785`, `2fccb24` and `e894c08` on real processes.

**What broke.** Each is a case that its fix had missed. Both are now fixed.

- If era 2 went on from a block of era 0, `kestrel orphans` [marked no line as earlier](../bugs/recovery/bug-orphan-of-two-eras-listed-twice.md#a-recovery-that-went-back-behind-the-earlier-one).
- If a gap cut off a set-aside folder's kept blocks, a recovery [said that no survivor had them](../bugs/recovery/bug-set-aside-folder-passed-over.md#blocks-that-a-gap-cuts-off).

**What held.**

- The folder of a fork's abandoned branch was given as history, after six kinds of loss in the archive. Reads at ten positions of two nodes gave no abandoned entry, and failed only where entries were said to be lost.
- Nineteen recoveries in random runs, most after a fork, left no lost entry off the lists. They listed none twice, and none that was in the log.
- The first anchor of an era worked after a restore from the archive, with a new root key, with no published lineage, and with rot in the running nodes' charters.
- A spare that began at an anchor warned of the vouches that it left out. An acceptor and a replica listed them all.
- Each of the six new tests fails without its fix, and passed twenty times with it.

**Seen, and left.**

- Given a fork's abandoned folder, `kestrel node recover` names that branch's blocks as not copied, and says to repeat the command later. They can never be copied.
- With an old charter rotten on all three stopped nodes, and no checkpoint, the log did not start. That was seen once, and the runbook's mending was not tried.

Lying nodes, and a store that fails during a recovery, were not tried.
