# A client that closed its sending side always got 503

**Found by** a check against faults that other projects' users have met (P12).

**How it showed.** The answer blamed the quorum of a healthy log.

**Cause.** net/http cancels the request's context at a half close.

**Fix.** A request ends only at `--timeout`.

**Cost.** A request whose client has gone runs to its end.

**Test.** `TestAWriteOutlivesTheEndOfItsRequest`.
