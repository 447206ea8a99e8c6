# Rotten bodies were never fetched again

**Who found it.** An independent check of storage (S03).

**How it showed.** Bodies rotted on one acceptor after another, each with a limit on retention. Each found its rot, and the status said `Healthy` and that the acceptors held every entry. The entries were lost with the archive.

**Cause.** Below `KeepFrom` such an acceptor makes do with its share of the rounds in which it has had its seat. It took the share for granted wherever it had the outline.

**Fix.** The pack store remembers which blocks damage may have touched. Those are restocked whole. Until then they count against health, releases and `only_copy_below`.

**Cost.** The store does not know which block listed a lost body, so one rotten body has up to 4,096 blocks made whole.

**Tests.** `TestAnAcceptorWithALimitFetchesARottenBodyAgain`.
