# The plain record took a read of one patient for a read of all

**How it showed.** An independent check of scoped hospitals ran `kestrel read --key ann` (V09).

**The cause.** `noteRead` ignored the filter in `outlined`.

**The fix.** It uses that filter, as the signed records do.

**The test.** `TestTheRecordOfAccessAndAMonitor`.

**The cost.** None.
