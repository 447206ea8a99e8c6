# After a pause, the status advised shutting out an honest spare

**How it showed.** One independent tester saw it once, and another repeated it by pausing three acceptors of five for a minute.

**Cause.** The spare's waiting messages are charged when they are read, all at once.

**Fix.** When a node's frames come again after a silence of over 2 s, it is not named for its messages or its fetches until there has been time to read 100 frames for each silent second.
By default that is a tenth of the silence, and it is never over 30 s. The key is held to its rates meanwhile, as before.

**Test.** `TestANodeThatWasPausedNamesAFlooderAndNoHonestSpare`, which fails without the fix.
On real nodes, three acceptors of five were paused for 65 s. Before the fix each then named both spares, and after it none did.

**Cost.** A node that floods just after a silence is named up to 30 s later.

## What is left

An independent check saw the same advice with no pause, where round trips are 1.6 s. [That is fixed too](bug-bunches-blame-a-spare.md).
