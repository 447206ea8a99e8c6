# Rot in a node's kept commits was never mended

**How it showed.** In the independent check of the promises, `outside/run 105 lost-disks-archived` flipped a bit in a node's folder `kept`.
The audit at the end named no one, but said `NOT DECIDED` and exited with 1. That broke the check's rule for promise 19, and promise 32.

**Cause.** Nothing read that bundle back. It was replaced only once it had grown, or when its process stopped after verifying something new.

**Fix.** A node or a client reads its bundle back every five seconds, and writes a new one from memory if it has changed. A damaged bundle of an earlier process is replaced too.
The audit still does not decide while a source is damaged, which is right.

**Test.** `TestRotInABundleIsMended` fails without the fix.

**Cost.** One read of about a megabyte at most, every five seconds. A record that rots while no process runs is lost, as it was before.
