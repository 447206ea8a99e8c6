# Refused lookups told where and when a stranger was treated

**How it showed.** A scoped key named no user. Each refusal gave a position, and `from` walked through all three of a stranger's entries. `origin` then told which hospitals wrote them.
Five refusals left no record of access, and 300 patients met no limit.

**The cause.** The limit and the record were tied to giving entries, and not to what a caller learns. And `origin` was applied before the scope was judged.

**The fix.** Whatever shows that a patient has an entry which is not owed is charged to the same allowance, and recorded before it is sent. The position stays, since the HL7 bridge judges a scoped mark by it.

| Way to learn | Now |
|---|---|
| a refusal | charged and recorded |
| `origin` | the scope is judged on every entry of the key. The caller's own hospital is exempt: that answer does not depend on others' entries, and consumers and notes rely on it |
| briefs at the hospital's own node, and the position of a discarded entry | these were recorded as lookups, and are now charged too, unless the patient is the hospital's |
| *busy* | see below |

**A limit that is checked last is no limit.** If only lookups that meet an entry are busy, then "busy" answers the question, for free. So once the allowance is used up, every stranger is busy, before the index is asked.
Calls that passed that check together put the key in debt, and none of them is told "busy". The cost: a key that is over its limit also waits for new patients, and for those whose scope has lapsed.

**The record's form.** A new kind of event would be rejected by a keeper of the last release, during a roll or after a rollback. So it is the refusal that already follows a failed lookup out of scope, with no earlier event to point to.
Such a keeper stores it and lists nothing. It is a routine record, so a refusal needs no quorum.

**What is left.** A page of one's own entries that runs out of time can end at another hospital's entry, and `next` shows that. It is recorded, and not charged. Outlines still show more than any of this.

**Tests.** `TestEachRefusedLookupIsRecorded`, `TestARefusalDoesNotTellWhichHospitalWrote`, `TestProbesOfStrangersAreLimited`.
