# The status said healthy while only memory linked the blocks before a gap

**How it showed.** [An independent tester](../../checks/fixes-tried-gaps.md) saw it. Silent leavers went with the last headers of a written-off gap. The status said healthy, and after a restart no block before the gap could be read.
[A fix](../archive/bug-gap-without-evidence.md) kept such leavers, but a waiver still led to the same wrong answer.

**Cause.** A node remembers the headers that it has fetched. The search for blocks that a gap cuts off used those, though no disk had them any more.

**Fix.** Each search begins with an empty memory of its own, so it finds what a restart would. Reads still use the remembered headers, so those entries can be saved until then.

**Test.** `TestHeadersInMemoryDoNotHideWhatAGapCutsOff` fails without the fix.
On real nodes, three leavers were killed and waived before the gap's evidence had been put back in the archive. Without the fix the status said healthy. With it, it named the blocks that were cut off.

**Cost.** A node with such a gap fetches a few dozen headers again every 10 s. While the only peer that has them is silent, the status says that the blocks are cut off.
