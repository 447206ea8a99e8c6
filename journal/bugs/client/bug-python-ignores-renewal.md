# A running Python client ignored its renewed certificate

**How it showed.** An independent check renewed a client's certificate in time. When the old one ended, the running client stopped for good, with `Unavailable`.

**The cause.** The profile read the certificate once.

**The fix.** Each new connection looks at the file, and uses a certificate that the root has signed for the same key, name and rights.

**The test.** `test_a_renewed_certificate_is_used_and_an_unsound_one_is_not`.

**The cost.** One small read for each new connection.

## What that fix broke

An independent tester found two faults in it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a renewal, a lookup with a timeout of 6 s took 25 s behind slow links | The guard against slow answers was set only on the first TLS context | Each connection sets it | `test_a_renewal_keeps_the_guard_against_slow_answers` |
| An expired certificate that was put back in the file replaced a good one, and every call failed | Its dates were not checked | One that is not in date is passed over, until it is | `test_a_renewed_certificate_is_used_and_an_unsound_one_is_not`, with two more certificates |

Neither fix has a cost.
