# Three tests failed by chance, through their own staging

**Found by** a full run of CI.

| Test | Cause | Fix |
|---|---|---|
| `TestRecovery/hidden-vote` | The simulated disk links each file of a folder when that is synced. A node renamed its `birthmark` meanwhile, so the sync failed, and the node restarted and lost its seat | That disk leaves the file out |
| `TestKnownBugARestoreFromTheArchiveStopsAtARecentDeclaredLoss` | It replaced a member, which brings the very checkpoint that ends the bug | It replaces none |
| `TestAFounderThatKeepsNothingBesideItsSettingsOpensNoRound` | Its data folder was removed while the node still ran | The folder is made first, and so removed last |

No assertion or limit changed.
