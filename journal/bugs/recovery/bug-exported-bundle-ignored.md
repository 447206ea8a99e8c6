# A recovery ignored exported bundles

**Found by** an independent check of the operator's tools (O01).

**How it showed.** `recover --evidence` took a bundle that proved 100 entries beyond the only disk, and signed them away with no `--give-up`. `orphans` then said that the sources held none.

**Cause.** A node exports proposals and certificates in separate records. `recovery.Evidence` kept only records that had both.

**Fix.** It pools the parts, and joins them once every source has been read. Votes for a later block without its header stop a recovery, and are a gap for `orphans`.
`orphans` had a walk of its own, which went by files' names. All four commands now share one, in `cmd/kestrel/sources.go`.

**What was tried, and what is left.** The first version failed at a forged part even when a true one proved more, depending on the order of a map. A part that fails its check now counts only if it claims more than is proved.

**Cost.** `recover` and `orphans` hold a given bundle's headers in memory, which is some hundreds of bytes a block. That was not measured.

**Tests.** `TestEveryFormOfEvidenceGivesEachToolTheSameVerdict` crosses ten forms of source with the four commands. `TestFalsePartsOfABundleHideNoTrueCommit`.
