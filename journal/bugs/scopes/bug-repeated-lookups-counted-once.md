# Repeated lookups of a patient were counted once

**Found by** `outside/`, once it demanded a record for each lookup (K154). Until then one line excused all of a system's lookups of a patient.

**How it showed.** With no fault, `kestrel access --json` gave a `count` of 1 at each node for three lookups within 1.2 s. In one run 39 of 79 patients had fewer records than lookups.

**Cause.** One system's lookups in one batch share an event, which has a key for each. The search counted events.

**Fix.** It counts the patient's keys in the event. No record was lost, so earlier ones are now counted rightly too.

**A wrong turn.** The checker first demanded a line for each lookup. Like lines of one day are added up, as the guide says, so it now takes each line's `count`.

**Pages.** An independent check of the fix (H71) found that a lookup of 3,000 entries has a count of 12, as it had before. Each page is an answer of its own, and no record ties them together. The field's comment now says so.

**Tests.** `TestLookupsThatShareABatchAreEachCounted`, and the scenario `defaults`. **Cost.** None.
