# Replicas blamed a mate for a backlog that all had had

**Who found it.** CI, where `TestLatenessMakesNoMoreBytes` failed once: the acceptors sent the log 1.16 times, against a bound of 1.15.

**How it showed.** A second or two after the acceptors' links had recovered, replicas passed by a forwarder that was still catching up, and fetched its packs from the acceptors again.
That happened in 58 of 180 runs of the case `acceptors' sending/0.5/unnamed`, with up to 1.10 times the log sent.

**Cause.** What a mate may be late by follows the typical mate's lag, which was let fall by a second each second. But a backlog drains only through the links' spare room:
at the peak, a second of it takes 2.6 s. So the allowance was gone before the last mate's backlog was.

**Fix.** The mates' typical lag falls by a third of a second each second. In 105 runs no mate was passed by, and the log was sent 1.00 times in each. The test's bound is unchanged.

**Cost.** After all mates were late by a second, one that stays slow is passed by up to 2 s later than it was. That is worked out, not measured.

**Test.** `TestAMateHasTimeToDrainWhatAllWereLateWith`, which fails without the fix.
