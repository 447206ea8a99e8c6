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
// docs/formats.md specifies the bytes.
package ledger
