# A test of a lying leader could hang

**How it showed.** In a run of `go test ./...` on two cores, by a developer, `TestALeaderCannotTakeBackABodyThatRodeInItsBlock` waited for an offer until the package's ten minutes ran out.

**Cause.** The test counted on its rogue keeping the lead. A leader that is starved for a quarter of a second is deposed, as it should be, and then no one offers it a pack.
With the rogue held for a second, the test hung at the same line. The product was not at fault.

**Fix.** The test is now the attack `take-back`, in which the clocks wait for the rogue. It sends the same blocks to the same three acceptors, and plain `go test` still runs it.

**Test.** With the rogue held for a second it passed three times of three. `kestrel-lab abuse --attack take-back --without-fix` still loses the order.

**Cost.** None.
