# The plain record lost lines to a crash or a flood

**How it showed.** A review of the known issues listed it (K26). A killed node had no line for its last second's lookups. One key at its limit pushed every other caller's lines out in a quarter of an hour.

**The causes.** Lines waited in memory for a second, to be added up. The oldest file was dropped whole, whoever had filled the newer ones.

**The fix.** Each new line also goes to a draft file, unsynced, before its call is answered. The next start writes what is left there.
When a file is dropped, each caller's latest lines are kept in `FILE.2`, up to an equal share.

**Not chosen.** To sum up a busy key's lines as they come would take the particulars from a hospital that ships every line. A sync for each line would delay appends, which promise 234 forbids.

**The tests.** `TestTheLastSecondOutlastsTheProcess`, `TestAFloodPushesOutNoQuietCallersLines` and `TestADraftThatHangsStopsNoCall`.

**The cost.** 23 µs for each new line, and at most 20 ms if the disk hangs. A rotation at the default size takes 2 s, in the background. The files hold up to seven eighths of `max_bytes`, and not all of it.

**What is left.** [A power cut, and a key's own lines](bug-what-stays-open.md).
