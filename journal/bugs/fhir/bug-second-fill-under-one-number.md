# A second fill under one prescription's number got 200 and was not stored

**Found by** an independent check, on real processes (Y04).

**How it showed.** Pharmacists of two hospitals each posted 30 tablets, with the prescription's number as the identifier, and no `id`, time or key. The log got one.

**Cause.** An identifier was taken to name one act. That holds of an order. A dispense often bears its prescription's number.

**Fix.** A dispense with no `id`, key or criteria is a resend only if it has a time of day. Another hospital's dispense is never its first copy, whatever names it. Each other repeat gets 409.

**Not chosen.** To answer 409 only if the user or the hospital differs would still lose one pharmacist's refill, and every second fill at a client that names no user. The log does not have the user either.
Orders are as they were: the same order under the same global number is one order, whoever passes it on.

**Cost.** A true resend of such a dispense gets 409, and its sender must read the resource.

**Test.** `TestASecondFillUnderOneNumberIsNotAcknowledged`.
