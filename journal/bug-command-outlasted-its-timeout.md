# An operator's command outlasted its timeout

**How it showed.** An independent tester [throttled two nodes](fixes-tried-heartbeats.md), and `member replace --timeout 20s` was still waiting after 52 s.

**Cause.** The timeout is for a time without progress, and every change in the words that said what was waited for counted as progress.
So a trouble that came and went put it off for ever, and so could any one node whose words were being shown. A test shows both. The tester's run was not traced, so that its words changed is an inference.

**Fix.** Words are progress only the first time, and only if as many nodes say them as must call the command done. A later stage is progress as before, and so is a new figure for a newcomer's copy.

**Test.** `TestACommandThatGetsNowhereEndsThoughTheWordsChange`, whose two cases fail without the fix.

**Cost.** A command can now exit with 75 where it used to wait through a trouble that came and went. The change goes on, and to repeat the command watches it.

## What is left

Honest nodes repeat the leader's words, and only the leader knows how far a copy has got. So a lying leader can still feign progress.
To ignore the leader would end every long copy with a timeout. [A `--timeout` that is given is now a deadline](status-patience.md).
