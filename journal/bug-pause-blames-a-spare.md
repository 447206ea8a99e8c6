# After a pause, the status advises shutting out an honest spare (open)

**How it showed.** One independent tester saw it once, and another repeated it by pausing three acceptors of five for a minute.

**Cause.** The spare's waiting messages are charged when they are read, all at once.

**Test.** `TestKnownBugANodeThatWasPausedAdvisesShuttingOutASpare`. No fix has been tried.
