# A client met a fork after a long lineage, and named none

**How it showed.** Once in 68 forks, on two busy cores, a client said `no progress for 10s (it sent a bad proof: exhibit: block 723: unknown charter)`. The log had 205 charters.

**The cause.** An exhibit leaves out any stretch of over 200 charters. The client fetched none for it, and relied on the fetch that follows a list of members, which gives up after a second.

**The fix.** `kept.ReadExhibit` fetches the charters of the exhibit's commits from its sender, and reads it again. The Go client uses it for heads and across eras, and a node for the commits that it has passed on.
The status and the auditor already fetched them. Python does not verify exhibits.

**What is left.** The console draws a fork's two branches from the exhibit alone, so it draws none for an abridged one. Its status still shows the fork.

**Test.** `TestAClientNamesAForkAtTheEndOfALongLineage`, whose lists name no new charter. Without the fix the client times out.
