# A former leader waited half a minute for its seat

**Who found it.** CI, in `TestExplore` at seed 9644.

**How it showed.** After erasures and overlapping replacements, appends went on, but the log was not healthy within 40 s. One erased member had no seat as a matchmaker.

**Cause.** The leader had distrusted that member when it led and was slow. Distrust lasts 30 s, and a suspect gets no new seat, though all that had been asked for was done.

**Fix.** A leader ends its distrust of a member that is due a new seat, once no request, newcomer or leaver is left. Why the earlier rounds of that history were slow was not traced.

**Cost.** A liar that restarts is trusted by the leader sooner. The next request times it afresh.

**Test.** That seed, which CI plays, fails without the fix.
