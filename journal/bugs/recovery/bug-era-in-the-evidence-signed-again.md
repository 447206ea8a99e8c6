# An era that only the evidence showed was signed again

**Found by** an independent check of the operator's tools (O09).

**How it showed.** The registrar's folder came from a backup. `recover` verified receipts of era 1, and then signed era 1 again. The first client of the earlier one halted the new log.

**Cause.** The eras came from `eras/` and from the folders' lineage. The evidence was judged in a lineage of its own, which nothing else asked.

**Fix.** Each recovery in the evidence, in a charter or in an anchor, joins the registrar's records. So its number is taken, `--unused` is refused for it, a base that it gave up is refused, `--back-to` can name it, and a root key that it replaced stays out.

**What was tried, and what is left.** A recovery has only the hash of its revocations. The liar in its proof is revoked again, and the command tells the operator to repeat the others. With no evidence of the era, nothing can know of it.

**Cost.** None is known.

**Tests.** `TestAnEraThatOnlyTheEvidenceShowsIsNotSignedAgain` and `TestARootKeyThatOnlyTheEvidenceShowsReplacedDoesNotReturn`.

A second independent check found that `--unused` passed beside fifty receipts of that era (Z07), which this fixes too.
