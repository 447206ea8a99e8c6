# The archive's own folder passed for no fork

**Found by** an independent check of audits and receipts (N05).

**How it showed.** Given the folder with `marker` and `evidence/`, and a receipt of the other branch, an audit said "No fork".

**Cause.** An archive was known only by a child that is named as the log's id, and a source that gave nothing was no error.

**Fix.** That child is known too. Under another name it is refused. So is any named source that holds no evidence, but for a kept folder, which may be empty.

**Cost.** An empty folder must be left out of an audit's sources.

**Tests.** `TestEveryFormOfEvidenceGivesEachToolTheSameVerdict` and `TestAnAuditRefusesASourceThatGivesNothing`.
