# A test measured a newcomer's state before it was written

**How it showed.** On a busy disk, a developer saw `TestNodesJoinALogWhoseStateIsLargerThanAFrame` find only 59 MB of the state at the newcomer. That node had logged a sync of over 5 s.

**Cause.** The test killed the newcomer as soon as the replacement was done, and added up its files. A replacement needs only a majority, so the newcomer may still be writing. The product was not at fault: the node started again, and caught up.

**Fix.** The test waits until the files are that large, and still checks them after the kill. A run that passed before waits for nothing.

The first fix waited for health. Under the race detector, at a load of 270 on 32 cores, the test then ran out of its two minutes while the newcomer was starting again. Whether that wait was to blame is not known.

**Cost.** None.
