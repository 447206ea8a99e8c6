# The only way past one unmendable gap wrote off every block below it

**How it showed.** By reading. A node keeps the blocks from a gap upwards, so a gap that no node can mend fills the disks.
The runbook's way out was `from=`. After it, no node looked at the sound blocks below the gap, dropped its copies of them unchecked, and called any later loss there "discarded".

**Fix.** `lost=FIRST-LAST` writes off only the gap, and the runbook says to use that.

**Test.** `TestWritingOffAGapFreesTheDisksAndLeavesTheBlocksBelowItGuarded`.

**Cost.** One more setting. As with `from=`, it is in each node's address and not in the log, and drops wait, with the status unhealthy, until an operator sets it.
