# A reader's evidence could be lost to a kill, or be too long for any node to take

**How it showed.** By reading, and then in the tests below. A client that was killed lost the commits of its last 10 ms. And a liar could put over 4,096 blocks
before a certificate: the commit was believed, but its exhibit was split into records that every node refuses, so the alarm neither spread nor outlasted a restart.

**Fix.** A client writes each commit to its folder before it acts on it. Clients and nodes refuse a commit of over 4,096 blocks, and no honest page has so many.

**Tests.** `TestAKillLosesNoCommitThatTheClientHasBelieved`, `TestWhateverCommitIsBelievedCanBeExhibited`.

**Cost.** One write for each commit, and a client's calls now wait if the disk of its folder hangs.

A power cut still lost some seconds of commits. That was [fixed later](bug-power-cut-loses-evidence.md).
