# An audit of a watcher's copy in use was not decided

**Found by** a second independent check of the operator's tools (Z13).

**How it showed.** On a busy log, 4 to 12 audits of 30 said NOT DECIDED.

**Cause.** The watcher wrote each new head at once, and the headers that join it only after fetching them.

**Fix.** It writes a turn's heads and headers together, the lowest page first, before the turn is reported or an alarm is saved.

**What was tried, and what is left.** Holding back only the heads would not do, since the headers between two new heads are fetched before those below them. An audit can still meet a write that is half done, and then calls that page torn.

**Cost.** None is known.

**Tests.** `TestTheCopyIsWholeWhileATurnFetchesHeaders`.
