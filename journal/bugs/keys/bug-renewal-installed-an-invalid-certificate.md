# A renewal installed a certificate that was not valid

**Found by** an independent check of clocks and certificates (T10).

**How it showed.** The registrar's clock was three days fast. `join` exited 0, and every command of that client then failed.

**Cause.** `join` saved what it was given, unchecked.

**Fix.** It verifies a certificate before that replaces another, and otherwise saves nothing.

**Cost.** None is known.

**Tests.** `TestARenewalInstallsNoCertificateThatIsNotYetValid`.
