# A power cut during a replacement stopped the log for good

**Found by** an independent check of replacements (M10, M18, K85).

**How it showed.** All nodes were killed just as the newcomers opened their round. They came back on their true disks, and none could lead.

**Cause.** A candidate must store its base. That was a block of the newcomers' round, and a node fetched a pending block's packs only if the newest charter seated it. No candidate had such a seat.

**Fix.** Any node fetches the packs of a block that the log waits for.

**Test.** The finds' scripts show the stop before the fix, and not after. The project has no test that fails without it:
`TestTheLogOutlivesAPowerCutAtEachStepOfAReplacement` cuts the power at each step, but does not reach that state, and passes either way.
