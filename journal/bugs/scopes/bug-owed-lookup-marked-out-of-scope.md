# A nurse's lookup of owed entries was marked out of scope

**How it showed.** An independent check of scoped hospitals admitted 6,000 patients at once, and looked some up with a user (V05).

**The cause.** With a user, `grantLookup` took any failure to grant for out of scope, even the limit on gains.

**The fix.** That limit is met only by entries that are owed, so such a lookup gets a routine record. It is still limited as one out of scope is.
A node whose sets cannot tell within half a second still marks the lookup, since it must not refuse an emergency.

**The test.** `TestALookupOfOwedEntriesIsNotOutOfScopeWhileGainsAreHeldBack`.

**The cost.** None.
