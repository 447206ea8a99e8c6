# A restore of an idle log undid a revocation, and did not say so

**How it showed.** An independent tester restored an idle log from its archive alone, and released members came back as spares. We then revoked a writer, waited, and restored: the revoked key could append again.

**Cause.** An idle log closed its last segment only if that had entries, since archiving an empty block makes another. So a revocation or a release reached the archive only with the next entry or round.

**Fix.** A segment is also flushed if it has an operator's request, a heal or a release. Trims still are not, so the archiving ends. Every recovery now says that later revocations and changes of members are undone.

**Test.** `TestAnIdleLogArchivesARevocationAndNoTrim`. On real nodes the revoked key is now refused after the restore.

**Cost.** One more small segment after such a change. The format is the same, and so is the rota. Like an entry, a revocation is in no archive for its first few seconds.
