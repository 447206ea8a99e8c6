# A store's fault passed for the end of the archive, or for a lost object

**How it showed.** [A review](../../checks/review-stores.md) had an S3 store give wrong answers.
With listings answered by status 200 and an error or a proxy's page, a restore from an old folder and the archive went on from block 7 of 10, and said that the log had ended there.
`kestrel archive read` stopped early and exited 0, also after a 403 that passed. An audit left out segments without a word. A folder that was unmounted during a search looked empty.

**The causes, and the fixes.**

| Cause | Fix |
|---|---|
| The S3 client reads any XML as a listing with no names, and any 200 as a finished put | A listing must be a `ListBucketResult`. A put's answer must be no error and no page |
| One 404, or one answer of the wrong size, showed an object to be lost | The listing must agree. If it has the object at its right size, that counts as withheld |
| An object that came with no length counted as damaged | It is read, within its bound |
| A search for the end passed over a withheld segment. If the store then gave it, it looked like an upload under way | The reader remembers that it passed one over, and `archive read` fails at its end |
| A missing folder had no objects | A folder that has been seen, and has gone, is an error |
| A 503 on the probe's overwrite and delete passed for a store that refuses them, and the status dropped its note | An outage decides nothing |
| An object of another format version "differs from its name" | The error names both versions |

**The tests** are in `internal/archive/faults_test.go`, with `TestARestoreDoesNotTakeAFailedListingForAnEmptyArchive` and `TestARefusalThatPassesDoesNotCutAReadOfTheArchiveShort`.

**The cost.** One more listing for each object that a bucket lacks or has at a wrong size. No format changes.

## What is left

**A listing that lags.** Take a store that has ten blocks and lists five, and a store that has five. Names hold random bytes, so none can be guessed, and every answer is the same.
With no node left, no reader can tell them apart. A running cluster loses nothing: it drops only what it has listed and read back.

**A store that ignores `If-None-Match`,** or a folder with no hard links. A first acceptor's marker that lands late replaces the one that the log has recorded.
That looks just like another archive of the log at the same address, which is what the marker is there to show. So nothing more is archived or dropped until an operator puts the marker back.

**A test that checked nothing.** An independent tester of the fixes found that the restore's test passed without its fix. It served a marker of the first layout, and took that refusal
for the one it wanted. It now serves the present layout, and requires the listing's own error.
