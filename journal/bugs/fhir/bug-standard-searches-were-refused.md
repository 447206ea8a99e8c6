# Three standard forms of search were refused

**Found by** a check against faults that other projects' users have met (P13).

**How it showed.** A `next` link got 406. Two ids of one patient, and an empty parameter, got 400.

**Cause.** Links lost `_format`, the patient was taken only from a lone id, and an empty value was an error.

**Fix.** Links keep it, any number of one patient's ids serve, and a search ignores an empty parameter. A conditional write still refuses one.

**Cost.** None.

**Test.** `TestSearchesAsTheStandardSpellsThem`.
