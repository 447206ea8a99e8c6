# The Python client never found its node on a far path

**Found by** reading, in a search for limits like [the duplicate lookup's](bug-slow-duplicate-lookup.md).

**How it showed.** With faked round trips of 3 s, every append failed with "no node of north is known". A lookup that takes a gateway 20 s failed whatever its `timeout`.

**Cause.** Asking for the members always had 2 s, and so had the confirming of commits. No other try ever had over 15 s.

**Fix.** The first timeout doubles while no node gives its members in time, up to 5 s, and otherwise follows the quickest answer. A try's timeout goes on doubling past 15 s while tries use it up.

**Cost.** After every node has been silent, a silent node costs up to 5 s instead of 2, until the members are next heard.

**Tests.** `python/tests/test_slow_paths.py`.
