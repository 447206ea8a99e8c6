# A power cut made true disks pass for copies

**Found by** an independent check of the core (A71).

**How it showed.** The power failed within seconds of every acceptor's start, on nearly full ext4. Each came back on its own disk, and said that its files were copies. No leader was elected until a person deleted them.

**Cause.** Each start makes [the birthmarks](bug-old-disks-of-an-earlier-group.md) anew, and did not sync them. They came back with their size and all zeros, which is not their time of birth.

**Fix.** A birthmark is synced before it takes the old one's name. One that holds no time is damaged, and shows nothing, since a copy would hold a time.

**Cost.** Up to three syncs at each start, and at each change of members.

**Test.** `TestOnlyAnotherTimeOfBirthShowsACopy`, for the judging. Only the check's script shows the sync, since it takes a real file system to cut.
