# A disk that could not be read for a moment lost its log

**How it showed.** With every read of the last surviving folder failing with `EIO`, `consortium recover --dry-run` deleted its segments. So did a node's start.
On a running node, one failed read forgot a body or a block for good, even the last copy.

**Cause.** A sector that the disk would not read was returned as zeros, with no error, so it passed for rot, a torn tail or an empty segment.
The charter store did the same, and then wrote over what it had not read. A recovery opened its survivors as a node does, for writing.

**Fix.** Such a read now returns `disk.UnreadableError`, and each caller has to choose.

- A start fails, and changes nothing, if it would otherwise give something up. The node tries again by itself.
- A running store stops claiming what it cannot read, so that it is fetched again. It stays in the saved catalog or index, and each `Check` tries it again.
- Survivors, `--history` and `orphans` go through `vfs.ReadOnly`, which refuses every change. If any read failed, so does the command. `dev restore` no longer leaves out a folder that it cannot read,
  nor `consortium recover` a saved proof (`TestASavedProofThatCannotBeReadDoesNotPassForNone`).

**Tests.** `TestAStartThatCannotReadGivesUpNothing` fails each sector of each file in turn. Also `TestBlocksThatCouldNotBeReadComeBack`, `TestAReadOnlyStoreChangesNothing`,
`TestAStartThatCannotReadDeletesNothing`, `TestBodiesThatCouldNotBeReadComeBack` and `TestPlanningChangesNoSurvivorAndTakesNoFailedReadForALoss`.
The last found a panic too, when `--declare-lost` could read no block a second time.

**Cost.** Availability: a lasting bad sector in the catalog, the snapshot, the charters or the journals' last moments now keeps the node out, where it was once taken for rot.
The same goes for a survivor in a recovery, and for the export of evidence. The error says what to do: copy the folder, with zeros for that sector. No format changes.

**Rejected.** To fail only if no sector of a read could be had. A volume with one leg down fails some sectors and not others.

**An independent check** found three more of the kind, and added `TestRestoreDoesNotLeaveOutAFolderThatItCannotRead`.

- One rotten bit in a survivor's last proposal made the whole folder pass for empty, so the era began from a staler one. The block's own copy is now used, or the last block
  that has not rotted. A folder whose end cannot be verified fails the command (`TestRotAtTheEndOfASurvivorDoesNotMakeItPassForEmpty`).
- One failed read of a file of certificates, in a scrub, gave up that page's evidence for good. It now comes back at the next scrub or start (`TestEvidenceWhoseCertificatesCouldNotBeScrubbedComesBack`).
- A saved proof that had rotted passed for none, so the liars were not revoked (`TestASavedProofThatHasRottedDoesNotPassForNone`).

A second check found that a node which is halted before it knows whom to blame saves a file with no proof in it. That hid a later folder's proof, and an earlier one's rot,
so the liars were not revoked. Such a file is now passed over (`TestANodeThatBlamesNoOneHidesNoOtherNodesProof`).

A third check found that the first folder with any proof still hid the later ones. That proof could be of an earlier era, or of one liar among two, and the other liar could be seated again.
The recovery now takes the proofs of all the folders (`TestOneNodesProofHidesNoOtherNodesProof`). So a false proof in any of them fails the command, until `--proof` is given.
