# An independent check of the fixes to forks, recoveries and kept evidence

An independent tester read 3834e4d, 7f85943, a96bbdb, eb71775, 75f7fa8, a754a23, 98722e3, ffa90bc and 9f9254d, and tried them at eb71775 with real processes.
No entry was lost, no answer was wrong, and no honest node was named.

## What broke

Both come of the copy of the charters before an anchor (ffa90bc), and neither shows in a build without it.

- **An evidence file lacked the charters that make its commit valid.** While the copy is unfinished, its charters rest on neither an anchor nor genesis. A read of an entry among them saved only those, and exited 0.
  An audit of the file could not judge that commit: 6 of 6 after an earlier short command, and 1 of 3 in a first one. A receipt was whole. By reading, a fork's exhibit can lack them too.
- **Closing a client waited for a hung disk**, on a log with an anchor. With each sync delayed by 40 s, an append had its position in 2 s and had not ended after 60. With no anchor it ended in 9.

One older fault showed. If a client saves a head and then a commit from before the anchor, its evidence file lacks the charters between, and an audit of it alone is not decided.

## What held

- A client with no usable folder, and nodes whose kept folders were removed: appends, reads, lookups and the status, at acceptors, a spare and a replica, and with one acceptor down.
- An acceptor, a spare and a replica that three times missed more than the log retains, with and without an archive, and then a recovery. Each served again within 2 s.
- Three recoveries in a row, with anchors between: one with a new root, and one from the archive alone. Go and Python verified every receipt.
- Four commands at once on one folder, some killed, on a log of 1,500 charters. The copy ended, and the folder's audit was clean.
- The attacks `hidden-vote`, `lost-state`, `double-vote`, `across-anchors`, `ghost-skip`, `ghost-kept`, `ghost-ack`, `ghost-gateway`, `ghost-parent` and `ghost-read`.

An archive from before the change of format is refused with a clear error. A receipt from after a recovery in such a log is called "NOT VALID", as malformed.

Not run: a real liar against a holder with a bad disk, a real liar that sends the lineage slowly or shows an old fork to the status, and a power cut.

## With each fix taken out

A test failed for each fix but a754a23, which changes only a version number and was not taken out. Three parts have no test of their own:

- `synced` in `server` may ignore the error of `Append`, and that package's tests pass.
- `sync` in the client may ignore it too, and `TestAClientThatCannotSaveHandsOverOnlyWhatIsConfirmed` passes: its timeout of 1 s ends the read before the 6 s are up.
- The line in `node` that sets `OneBranch` may go, and that package's tests pass. The tests of whole clusters were not run without it.

`TestOneHospitalsWordConfirmsNothing` failed once on a busy machine, in a build with a fix taken out, and passed 72 times unchanged. It allows 1 s for a read with a real sync, and fails if that takes 1.2 s, before these fixes as after.

## The changed tests

No limit, timing or seed was loosened.

| Test | Verdict |
|---|---|
| `TestAHungSyncIsWarnedOfAndStopsNoHolder`, `TestASyncThatHangsAfterARestartIsWarnedOf` | As strict. The first requires a confirmed commit in place of a written one, and keeps its exact wait |
| `TestADiskThatHangsDuringARewriteStopsNoHolder` | As strict under the new rule. It now asks for the last flush itself, and repeats an `Append` that fails. It had no time limit before either |
| The other tests of power cuts, the packer's harness, and `TestAKillLosesNoCommitThatANodeHasPassedOn` | As strict or stricter: they check the new error |
| The expected failure of a slow sync | Its replacement is stricter, with slow, hung and failed syncs |
| The expected failure of a hung write | Its replacement fails only by hanging, where the old one allowed 0.5 s. It closes the folder only once the disk is back, and no test closes a client on a hung disk |
| The expected failure of hidden votes | Its replacement is stricter: two attacks, and the exact culprits |
| The expected failure of a snapshot | Two tests replace it, one for each half. Nothing tests that they are joined |
| The expected failure of two readers | A test and a narrower expected failure replace it, and cover it together |
