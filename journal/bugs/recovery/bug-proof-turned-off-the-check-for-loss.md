# Any proof or fork turned off the check for loss

**Found by** an independent check of the operator's tools (O02).

**How it showed.** Era 1 mended a fork. A later recovery signed away 100 entries whose receipts it was given, said `known_lost: 0`, and told clients of a second fork.

**Cause.** A node keeps `alarm/proof.json` for good, and a proof had no era. With any proof, or any second branch, the evidence was not counted at all, since it might be of the branch that the operator had chosen against.

**Fix.** Only a commit that is shown to be of the other branch is left out. `Proof.Era` dates a proof. One from before the base's era still revokes its liar, but marks no fork and is not carried.
A lie that may have forked nothing does not waive `--give-up-pending`.

**Cost.** After a fork within one round, a lone receipt from far along the other branch cannot be told from a later block of the kept one, and takes `--give-up`.

**Tests.** `TestNoProofTurnsOffTheCheckForLoss`, `TestTheProofOfAMendedForkTellsOfNoNewOne` and `TestAnEraCarriesNoProofOfAForkThatWasMended`.
