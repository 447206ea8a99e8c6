# A power cut could undo files that a command had saved

**How it showed.** [A review](../../checks/review-stores.md) traced the calls of each command. No power was cut: the calls show what a file system is allowed to undo.

| What could be undone | Fix | Test |
|---|---|---|
| The folder of `--receipts`, with every receipt in it. Its own name was never synced. Nor was a receipt that a killed command had left | Sync each | `TestTheFolderOfSavedReceiptsOutlivesAPowerCut` |
| The name of a new evidence bundle, and all of an audit's proof | Sync the file and its folder | `TestSavedEvidenceOutlivesAPowerCut` |
| The lists of `kestrel orphans` | The same | `TestListsOfOrphansOutliveAPowerCut` |
| The removal of an undelivered HL7 message, by a person or by a bridge that was then killed. It could come back after its patient's later messages had gone out | The bridge syncs both folders at its start, and whenever it finds them changed | `TestARemovalByAPersonOrAKilledBridgeIsSyncedBeforeItCounts` |
| The members that a Go or Python client remembers. An unsynced file was renamed over the old one, and could come back empty. A client whose profile names only replaced nodes would then find no cluster | Write over the old list, and never shorten it | `TestAPowerCutCannotEmptyTheRememberedMembers`, `test_profile.py` |

**The cost.** A few syncs for each command, and two for each receipt that is saved again.
The members are still not synced, so that a slow disk holds up no client. A power cut can leave the last list but one, or a mixture, and a reader can see a mixture. They are only hints.
