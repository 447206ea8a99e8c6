# Of two positions for one flag, the last counted in silence

**Found by** an independent check of the known issues (K56).

**How it showed.** `kestrel read --from 1 --from 2` read from 2.

**Cause.** Only flags of text refused a second value.

**Fix.** So do flags of positions, sequence numbers and counts of entries. Times and sizes may still be overridden.

**Cost.** None.

**Test.** `TestASecondPositionIsRefused`.
