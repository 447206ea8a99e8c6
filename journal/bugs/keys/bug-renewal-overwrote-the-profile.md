# A renewal overwrote the profile

**Found by** an independent check of clocks and certificates (T02).

**How it showed.** After `join`, a client's `kept` and its own addresses were gone. Its evidence went to a folder that nobody backed up.

**Cause.** `join` wrote every issued file.

**Fix.** A profile that is there keeps its text. It gains only new addresses, and an operator's enrolment.

**Cost.** Addresses of nodes that have left stay in the profile, after the new ones.

**Tests.** `TestARenewalKeepsTheProfilesOwnSettings`.
