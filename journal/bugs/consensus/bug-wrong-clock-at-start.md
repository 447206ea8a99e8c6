# A node that started with a wrong clock stayed down

**How it showed.** An independent check started a node whose clock was before its certificate's start, as after a dead battery. The node exited with 2, and said to enrol again.
The service file does not restart after that code, so the node stayed down once the clock was right.

**The cause.** Every failure to load the configuration counted as a mistake in it.

**The first fix** made the exit code 75, so that the service would try again. The independent promise check found that promise 32 was still broken: the node ended by itself, and with no such service it stayed down.

**The fix.** The node says that its certificate is out of date, names the clock first, and loads its configuration again every two seconds. It obeys SIGTERM meanwhile.

**The test.** `TestANodeThatStartsWithAWrongClockWaitsForIt`, which replaces the first fix's test and fails with that fix alone. The checker's script passes too.

**The cost.** A node whose certificate has truly ended waits until that is renewed, and does not exit. It serves no metrics meanwhile.
