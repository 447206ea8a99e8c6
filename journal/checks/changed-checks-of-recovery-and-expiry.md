# A rule and a scenario of the outside check were replaced

[The fifth check of the promises](promise-check-5.md) met both, and changed neither.

## The audit at the end of `recoveries.py`

The rule was that the audit of the live folders and the archive says "no fork". Now and then it said that a fork had been recovered, and named no one.

**The rule was wrong.** A node keeps each commit that it passes on to a caller until its own chain has the block. If it is killed in between, a recovery can give that block up.
The node then [moves the commit to `kept/before-era-*`](../../docs/use/api.md), in its live folder, as evidence. Given such evidence, the auditor [reports the fork and marks it as recovered](../../docs/design/threat-model.md).
Promise 42 allows the loss, which was at the stated position. To pass the old rule, a node would have to destroy the evidence, or the auditor to overlook it.

There are now two rules in its place.

1. The audit of the live folders as they are is decided, and names no one. Any fork is recovered, and lies at the very position where one of the run's eras began.
2. With only the files `kept/before-era-*` taken out, it says "no fork". This is the old rule, and is needed since an audit reports only one fork.
   So a block that was given up still fails the run if it is in a chain, in the archive, or among a node's current commits.

The last audit, of all that was given up, is as it was, and is given those files too.
Of three runs with seed 704, one left such a file. Its live folders showed a recovered fork where era 3 began, and none without the file.

## The scenario `expiries`

It gave no verdict on a busy machine, because certificates ended before the restarts that must come first. Its four short certificates now last 40, 20, 35 and 45 s, and not 28, 14, 22 and 14.
The load may last 420 s, and not 300, so that it still covers every event. The tester made that copy, and a developer who had no part in it judged it as strict:

- Only the time before each expiry grows. The same certificates end, the nodes stay expired for as long, and the load's rate, the rules, and the limits of 45 and 90 s are the same.
- A renewal comes longer before the expiry. That excuses nothing: the old gap was whatever the restarts left over, and no rule measures it.
- A stuck run is ended two minutes later, which passes no run.
