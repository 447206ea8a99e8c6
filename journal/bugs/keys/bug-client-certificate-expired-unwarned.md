# Nothing warned before a client's certificate expired

**Found by** a reading of the journal and the documents for what was still open (K140).

**How it showed.** With three days left, a command said nothing.

**Cause.** Only nodes looked at the date.

**Fix.** In the last 30 days every client command warns when it starts, and each day while it runs, as bridges and consumers do. Go programs have `Profile.ExpiresSoon` and `Profile.WatchExpiry`.

**Cost.** None is known.

**Tests.** `TestACommandWarnsThatItsCertificateWillExpire`, `TestAProfileWarnsOnEachOfItsLastThirtyDays`.

**Left.** The Python client does not warn, and no client has a metric of it.
