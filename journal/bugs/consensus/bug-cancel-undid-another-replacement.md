# `member cancel` undid another operator's replacement

**Found by** an independent check of replacements and revocations (M03).

**How it showed.** After `replace n1=n4`, `replace n4=n5` and `replace n2=n4`, `cancel n1` took n4's roles and left n5's. Every command exited 0.

**Cause.** A leaver recorded only its first successor, and `cancel` took whatever roles that had by then.

**Fix.** From protocol 8 each leaver records its heir, which follows its roles at every handover. Lapses go by that too. At the switch, heirs are worked out from the recorded actions.
Before it, nodes use the same trail to keep such a request out of the log, and name the `member replace` that does what was meant.
Moving `Successor` itself was rejected, since a command that watches its replacement goes by that.

**Cost.** 34 bytes of state for each leaver.

**Tests.** `TestCancelUndoesItsOwnChangeAndNoOther`, `TestBeforeTheSwitchAWrongCancellationIsVoidAndItsAdviceWorks`.

## Under a leader of an earlier release

Such a leader still committed the request. That was found by reading the code, and then shown with nodes of `0a5b7b2`.

**Fix.** While an acceptor runs an earlier release, the client reads the actions first. If the leaver's successor has since been replaced or removed, it refuses, and names the `member replace` to use.
To refuse every cancellation during an upgrade was not chosen, since the status advises one for a dead newcomer.

The first version overlooked that a lapse gives the roles back, and so refused a later, sound cancellation. An independent check of the fix found that (F52).

**Cost.** Each cancellation asks for a status first. During an upgrade a few harmless ones are refused too. The command of an earlier release still has the bug.

**Test.** `TestACancellationThatAnEarlierReleaseWouldMisapplyIsNotHandedIn`, and `TestACancellationIsRefusedOnceTheSuccessorHasPassedItsRolesOn`.
