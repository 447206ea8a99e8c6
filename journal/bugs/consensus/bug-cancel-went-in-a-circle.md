# `member cancel` refused each of two names, and pointed to the other

**Found by** an independent check of replacements and revocations (M02).

**How it showed.** With two dead newcomers in turn, `cancel n1` said to cancel n4 first, and `cancel n4` said that n4 was not being replaced.

**Cause.** A newcomer that never had a seat is released at once, and `cancel` could not see past it.

**Fix.** It goes by [the leaver's heir](bug-cancel-undid-another-replacement.md), and says to cancel another first only if that can be done.

**Tests.** `TestCancelUndoesItsOwnChangeAndNoOther`, `TestBeforeTheSwitchAWrongCancellationIsVoidAndItsAdviceWorks`.
