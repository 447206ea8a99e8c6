# A roll back could write over a folder that was set aside

**Found by** a reading of the journal and the documents for what was still open (K138).

**How it showed.** Only by reasoning: the release of protocol version 6 reuses the files of dropped segments, and does not know that they may be shared.

**Cause.** `node recover` hard-linked the packs at any version.

**Fix.** While the log is at version 6, they are copied.

**Cost.** At version 6 a recovery needs room for a second copy of the packs.

**Tests.** `TestNoFileIsSharedWhileTheLogCanGoBackToTheEarlierRelease`.
