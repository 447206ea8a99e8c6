# A read since a time began too early at a gateway-only node

**Found by** an independent check of the connectors (U09).

**How it showed.** Its acceptor was cut off for a second, and a JSON reader got an entry from before its time.

**Cause.** The gateway asks for spans, for which an acceptor leaves it to the caller to check the start.

**Fix.** If the read begins at the acceptor's end, the gateway asks again, fresh.

**Cost.** Such a read needs a quorum, as at any node.

**Test.** `TestAGatewayWhoseAcceptorIsBehindStartsNoReadBeforeItsTime`.
