# A scoped hospital's orders got `AR` while the archive was away

**Found by** an independent check of the HL7 bridge (B22).

**How it showed.** The hospital had its own scoped replica, and the patient had an archived message.

**Cause.** Digests were made only from whole bodies, so a scoped node kept none.

**Fix.** It makes them from the hospital's own entries on its disk, once its live walk has passed their blocks. It fetches nothing for them. So a message that was written while the node was down, or that it has dropped before digests began, has none.

**Not chosen.** The first try used only the packs that the node had signed, and the test's first message got no digest. Fetching missing entries would ask for discarded ones for ever.

**Cost.** A second table at a scoped node whose hospital runs a bridge.

**Test.** `TestAScopedHospitalsOrdersFlowWhileTheArchiveIsAway`.
