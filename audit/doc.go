// Package audit turns a fork into proofs that name who caused it.
//
// An [Auditor] takes evidence from anywhere, in any order, and trusts none of
// it. Its [Report] says whether the log forked and where, and holds a
// [ledger.Proof] for each culprit, which anyone can check with genesis alone.
// Evidence is kept and carried in bundles: see [AppendRecord] and [ReadBundle].
//
// docs/threat-model.md has the argument, and docs/formats.md the bytes.
package audit
