# A dispense that contained its own patient's order got 422

**Found by** an independent check of the bridges' fixes (F05).

**How it showed.** The two named the patient by the URLs of different servers, and the order had no shared number.

**Cause.** Patients' ids were compared without their servers.

**Fix.** Ids that do not count as the key tell two patients apart only if they are of one server.

**Cost.** An order that named its patient only by another server's id could not be checked. [Such an order is now refused](bug-contained-order-was-not-compared.md), which undoes this fix.

## An attempt at the rest

A contained order was made to share an identifier or a reference with its dispense, or get 422. That refused the other patient's order in the test.
It also refused the sound dispense that first showed this bug, and any whose order has only a `display`. Those come in plain use, and the wrong order only from a sender's own mistake, so it was not kept.
