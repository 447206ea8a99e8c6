# After a recovery from the archive, old reads wait for a spare that is off

**This is open.** Nothing is lost or wrong. It breaks promise 46 for a reader with the default timeout. It came near the 45 s of promise 45, and a longer log was not tried.

**How it showed.** [An independent check](promise-check-3.md) recovered a log of 16,000 entries from its archive, and started the three acceptors but not the spare.
Once the status said `Healthy`, `kestrel read` got no entry and exited with 75. A second read, with `--timeout 45s`, took 49 s, and a third 2 s. With the spare started, the first took under a second.

**Cause.** A node serves an archived block only once headers link it to its own chain, and after such a recovery it copies the old headers in the background.
Until then `fetchHeader` asks every peer before the archive. None has them, so each ask waits 2.25 s for the dead one, and a read needs many. Stack dumps showed every node waiting there.
A replica that is off is asked in the same way, by the code; that was not run.

**Tried.** With the archive asked first, the test's bug does not show, and the same read succeeded, in 12 s. That was one run, and it is not in the tree: it makes such reads wait for a hung archive, and other asks still wait for the spare.

**Test.** `TestKnownBugOldReadsWaitForADeadSpare`, in which one block takes 29 s.
