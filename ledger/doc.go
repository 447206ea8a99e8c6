// Package ledger defines everything in Kestrel that is signed or hashed, and
// the checks that a reader makes on it. It needs only the standard library, so
// that a verifier does not have to trust the server's code.
//
// Trust starts at a [Genesis]. A [Lineage] extends it with each [Charter], the
// proof that a round may continue the log. Against a lineage one can check a
// [Commit], which shows that a block is in the log for good, and a [Receipt],
// which shows the same of one [Entry]. A [Proof] shows who committed an offence,
// and needs genesis alone.
//
// docs/reference/formats.md specifies the bytes, and numbers the rules that comments here
// cite (C1, R3, P1 and so on). docs/design/threat-model.md says why they are enough.
//
// # Reading order
//
//	codec.go, key.go, sign.go, merkle.go    bytes, hashes and signatures
//	group.go, round.go                      seats, groups, rounds and bookings
//	enrolment.go, genesis.go                whose each key is, and where trust starts
//	entry.go, pack.go                       what a hospital sends, and signs
//	listing.go, block.go                    how a block gives entries their positions
//	bounds.go                               how large each thing may be
//	statement.go, quorum.go, vouch.go       what seats sign, and when enough have signed
//	charter.go, lineage.go, receipt.go      the proof that something is in the log
//	anchor.go, path.go, charterstore.go     keeping that proof short when the log is old
//	offence.go, excerpt.go, proof.go        the proof that someone lied
//	verdict.go, json.go                     the files that people pass around
//	adminrequest.go, recovery.go            what an operator and the recovery key may decree
package ledger
