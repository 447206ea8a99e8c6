# A lookup out of scope was answered while only a minority had its record

**How it showed.** An independent check cut two of five acceptors off together (K03). They answered 20 lookups out of scope, were replaced and erased, and none was listed. In another run three of seven disks were lost a second after a lookup, with the same result (K04).

**The cause.** `Recorder.Record` waited for one other keeper, and the keepers were the members with the role, seated or not.

**The fix.** It waits for a majority of the certified acceptors. Each must say, after its sync, that it knows the same group. So a node with an old view cannot gather a majority of leavers that have already [handed over](bug-release-did-not-wait-for-records.md).
The push carries only the file with the new record, so a newcomer's backlog does not delay it.

**Not chosen.** Naming the round in place of the group would have every election begin a takeover. A fence that the newcomer sets would let one corrupt node stop all lookups.

**The test.** `TestAMinorityThatIsCutOffAnswersNoLookupOutOfScope`, `TestKeepersThatHaveHandedOverCountForNoLaterLookup` and `TestALookupOutOfScopeNeedsItsDiskAndMostKeepers`. The last replaces a test that required an answer with one keeper of three.

**The cost.** Such a lookup fails at a node that cannot reach a majority, and waits for the slowest of a majority.

One client made 1,000 JSON lookups in a row at one of seven acceptors, all on four cores of a busy machine, over loopback. The builds took turns, three times. No real link was measured.

| Lookup, in ms | 0a5b7b2: medians | 99th percentiles | With the fixes: medians | 99th percentiles |
|---|---|---|---|---|
| within the scope | 0.50, 0.71, 0.62 | 1.5, 2.4, 2.0 | 0.53, 0.49, 0.61 | 2.1, 1.4, 1.9 |
| out of scope | 4.3, 4.0, 5.0 | 11, 10, 16 | 5.5, 5.2, 5.3 | 13, 13, 14 |
