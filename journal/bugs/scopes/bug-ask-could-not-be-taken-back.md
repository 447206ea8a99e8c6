# An ask for a scope's period could not be taken back

**Found by** an independent check of replacements and revocations (M06).

**How it showed.** After a mistaken `kestrel scope 36500`, `kestrel scope 365` exited 0 and left the ask standing. One other operator then set it.

**Cause.** Asking for the present period was taken for a repeat.

**Fix.** From protocol 8 a hospital's last word replaces its earlier ones, for a period and for a switch of protocol. A late copy of an earlier ask is refused.

**What is left.** Before the switch, only an ask for a third period displaces it.

**Tests.** `TestAskingForWhatIsInForceTakesAnAskBack`.
