# Three parts of fixes that no test pinned

An independent tester of the fixes took each of these out, and its package's tests still passed. Each now has a test that was seen to fail without it.

| Part | Test |
|---|---|
| A node heeds a commit's being neither saved nor confirmed (`synced` in `server`) | `TestANodePassesOnNoCommitThatIsNeitherSavedNorConfirmed` |
| A client does (`sync` in `client`) | `TestACommitThatIsNeitherSavedNorConfirmedIsNotAccepted` |
| A node gives its server the check of its branch (`OneBranch`) | The field was optional. `Serve` now refuses to serve a log without it (`TestALogIsNotServedWithNoCheckOfItsBranch`), so no whole node starts without that line |

Two helpers of the server's tests now set `OneBranch` to a check that always passes, which is what leaving it out meant.
