# An update landed after its 404

**Found by** an independent check of the connectors (D54).

**How it showed.** A restore lost an order, and its update got 404. The order was resent, and a paused bridge's copy of the update landed.

**Cause.** The 404 rested on an absence. No client has an id before its resource exists, except after a restore.

**Fix.** On a restored log, an update of an unknown id gets 503, which says to resend the POST.

**Not chosen.** A new id in each era. A sender that replays its order and its cancellation would then leave the order open.

**Cost.** A mistyped id gets 503 too, on such a log.

**Test.** `TestAnUpdateOfAnOrderThatARestoreLostIsNotRefused`.
