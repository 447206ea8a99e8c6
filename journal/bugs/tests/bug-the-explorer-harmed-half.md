# The explorer harmed half of an even group, and then required progress

**Who found it.** Runs of `TestExploreResizing` beyond its usual seeds: 5009 and 5035.

**How it showed.** "No progress with a sound majority", with three of six acceptors harmed, and two of four.

**Cause.** It reckoned a minority from the first number of acceptors. A cancellation of half a removal, and a later removal of two, leave one fewer than that.

**Fix.** It harms no more than a minority of the present members. Every history with an odd or larger group is as before. Both seeds pass.
