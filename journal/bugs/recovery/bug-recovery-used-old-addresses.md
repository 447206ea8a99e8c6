# The last resort went by the addresses of enrolment day

**How it showed.** After two nodes had moved, `--new-root` put their old addresses back in the membership, and the new era never began.
The check that the old log is over asked at the old addresses too, so it signed an era beside a log that was still committing.

**Cause.** Both took addresses from the requests in `issued/`.

**Fix.** A node that is admitted again keeps the addresses that the log has for it. The check also asks each member that the survivors know of, at the base and at their last outline.

**Test.** `TestARecoveryGoesByTheAddressesInTheLog`.

**Cost.** If the survivors go beyond the base, their last outlines are replayed once more.
What is left cannot be mended: a log that the registrar cannot reach, or that has moved since every survivor stopped, looks the same as one that is down. The command says so when no node answers.
