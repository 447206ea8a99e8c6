// Package audit turns a fork into proofs that name who caused it.
//
// An [Auditor] takes evidence from anywhere, in any order, and trusts none of
// it. Its [Report] says whether the log forked and where, and holds a
// [ledger.Proof] for each culprit, which anyone can check with genesis alone.
// Evidence is kept and carried in bundles: see [AppendRecord] and [ReadBundle].
//
// docs/design/threat-model.md has the argument, and docs/reference/formats.md the bytes.
//
// This package only searches. Every proof must pass [ledger.Lineage.CheckProof], so
// a mistake here could miss a culprit, but could not name an honest node.
//
// # Reading order
//
//	auditor.go               taking evidence in
//	report.go, finding.go    what comes out, and the same in words
//	fork.go                  what is committed, and where it parts
//	undecided.go             what the evidence leaves open
//	wanted.go, thin.go       which heights to fetch, and which blocks to forget, on a long log
//	blame.go, lost.go        the search for statements that contradict each other
//	bundle.go                evidence as a file
//	exhibit.go, conflict.go  how running nodes and clients show each other a fork
package audit
