# A released leaver had a voice in the feeds

**How it showed.** Readers counted a leaver's signature for an hour of blocks after it lost its seat, since none knew the block of its release. Its key, thrown out with its machine, could stand in for one liar in a list that hid an entry.

**Fix.** The membership records that block, and every list of the members gives it. A Go client, a light node and a newcomer that copies the table each give the leaver no voice from that block on. Earlier roots rightly rest on it, and still count. Python takes no lists.

**One acceptor's word is enough.** The first sketch wanted two hospitals', as for a revocation. But the attack already has nearly half of the acceptors, and one of a new client's first two lists may be theirs.
A false release only takes a voice away. It matters only while a root rests on a leaver, and an epoch's end is then taken on most acceptors' word.

**Cost.** About 45 bytes in each list for each released leaver that the membership keeps, which is about 64 at most.

**What is left.** A reader that has heard only from liars does not know of a release, as with a revocation. Nor does one that asks after 64 later releases. The hour then bounds the leaver, as before.

**Tests.** `TestAReleasedLeaverHasNoVoiceInTheFeeds` and `TestAReleasedLeaverCannotHideAnEntryFromALightNode`.
