# A vouch was dated before the outage that it ended

**How it showed.** An independent tester of the operator's tools stopped every node, and vouched 24 s later. `kestrel actions` dated the vouch before the stop. So the record said that the operator had sworn for disks before any could have been restored. That broke promises 59 and 62.

**Cause.** A vouch has no time of its own. It was given that of its charter's base, which is the last block before the outage.

**Fix.** It gets the time of the next block, with which the log went on. If that block cannot be read in a second, a later block's time stands in.

**Test.** `TestAVouchIsDatedAfterTheOutageThatItEnded`, which fails without the fix. The tester's script now gives the right time.

**Cost.** The list reads one header for each round that a vouch opened.
