# The console showed payloads to whoever had its address

**How it showed.** It was a known issue (K75). A console that was started with a reader's profile looked up any patient for anyone with its address, which a shared screen shows.

**The cause.** The profile's right to read was enough to turn lookups on, though the console is mostly started to watch the cluster.

**The fix.** It looks up nothing unless it is given `--lookups`. The demo, whose patients are made up, allows them.

**The test.** `TestTheConsoleShowsNoPayloadUnlessLookupsAreAllowed`.

**The cost.** Whoever used the console for lookups must add the flag.
