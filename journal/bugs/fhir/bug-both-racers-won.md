# Two pharmacists who raced on one ETag were both told that they had won

**Found by** an independent check of the FHIR bridge (B14).

**How it showed.** With their own users and keys, and one identifier, they got 201 and 200.

**Cause.** Equal content counted as a resend whatever the user, key and condition. A match of `If-None-Exist` also answered before `If-Match` was judged.

**Fix.** Only the same request is a resend, and the condition is judged before a namesake or a match. The loser gets 412.

**Cost.** None.

**Test.** `TestOfRacersWhoLookAlikeOneWins`.
