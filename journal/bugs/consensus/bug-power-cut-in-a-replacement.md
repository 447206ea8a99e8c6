# A power cut during a replacement stopped the log for good

**Found by** an independent check of replacements (M10, M18, K85).

**How it showed.** All nodes were killed just as the newcomers opened their round. They came back on their true disks, and none could lead.

**Cause.** A candidate must store its base. That was a block of the newcomers' round, and a node fetched a pending block's packs only if the newest charter seated it. No candidate had such a seat.

**Fix.** Any node fetches the packs of a block that the log waits for.

**Tests.** `TestTheLogOutlivesAPowerCutBeforeTheNewcomersFirstCertificate` fails without the fix.
`TestTheLogOutlivesAPowerCutAtEachStepOfAReplacement` cuts the power at each step, and passes either way: its newcomers hold no pack before their first certificate.
