# After many replacements a new client could not start

**How it showed.** An independent tester of the clients switched replaced machines off, so that their addresses were silent. After 17 replacements a new Python client failed every time, though the first address of its profile answered.
The Go client failed once 256 silent addresses came before the first live one. That broke promises 57 and 61.

**Cause.** A profile lists every node that was ever enrolled, by name. Python went through them one at a time before it used the first answer. Go asked the same 256 in each survey.

**Fix.** A profile has the latest certificates first. Python turns at once to the nodes that the first answer names, on every other turn, since that answer may be false. Go begins each survey where the last one stopped.

**Test.** `TestAProfileNamesTheLatestNodesFirst`, `TestANewClientGetsPastMoreSilentAddressesThanItAsksAtOnce` and `test_the_first_answer_is_followed_at_once` each fail without their part. The tester's scripts pass too.

**The first fix was broken** by a second tester: a hospital's oldest node, which lived, now came behind its 16 dead ones. Once one address has failed, Python now asks 64 at once until one answers
(`test_silent_addresses_before_the_first_live_one_are_asked_together`).

**Cost.** Python starts a thread for each of those. It spends up to 4 s on each 64 silent addresses before the first live one, and Go 3 s on each 256.
