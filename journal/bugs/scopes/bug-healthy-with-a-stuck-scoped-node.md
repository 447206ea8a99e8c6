# The status said healthy while a scoped node could not get its entries

**How it showed.** The check of scoped hospitals saw it when every source hid an entry (K28, K47). The same held for a node that could not save its records of access.

**The cause.** The leader judges by heartbeats, and hears none from replicas or gateways.

**The fix.** A node that has had either trouble for half a minute tells every acceptor, until it is over. An acceptor's status then names it, and is not healthy.

**The test.** `TestEveryKeeperKnowsOfATroubleWhileItLasts` and `TestTheLogIsNotHealthyWhileAMemberLacksItsHospitalsEntries`.

**The cost.** Any member can make the status unhealthy, in its own name. The gauge `kestrel_healthy` is still the leader's verdict on the seats alone. A scoped node that is switched off is only listed as silent, since its clients use the acceptors.
