# The fixes to cut pages and to followers, tried

An independent tester tried the fixes to [partly discarded blocks](../bugs/storage/bug-sound-entries-called-discarded.md) and to [a follower's last entry](../bugs/client/bug-follower-needed-its-last-entry.md) on real processes. No reader skipped, repeated or invented an entry.

## What broke

- **A liar could keep a Go reader.** It sent one entry, and then said that all before the next was discarded. The reader asked the same node again, with no blame, and restarted its clocks. It got 94 entries of 1,000 in 15 s, with two sound nodes in reach. The fix to followers had caused this.
- **After damage, the named start is too late.** One damaged pack takes up to 4,096 blocks out of those that a node counts as whole. With five such packs on the only node that kept them, "discarded" passed over 210 entries that could be read. This is a wider case of the open bug about stray packs.

## What held

- Both scripts that first showed the follower's bug now pass. Followers and the HL7 bridge also went on when every acceptor was replaced after their last entry was discarded.
- A block can be made to lose one pack: flip a byte of a large entry on the only replica that keeps it. Go, Python and JSON readers then got each entry up to the lost one, and each one after it. So did reads by key, and through a gateway-only node.
- A proxy with a node's key cut pages, and then went on, repeated them, claimed more than it sent, or left blocks out. Each read was whole and right.

## The tests

The new tests passed 20 times, and 3 times with the race detector, on starved processors. Of twelve changes that each took out a part of a fix, they caught nine.

- Two took out the check of descent. The test was mended, and then failed without that check.
- The third dated every vouch by the log's last block. That test had no upper bound, and now has.

## Not tried

A real fork or recovery under a reader. The console's lookup, a vouch's date and a search between gaps that lack headers, on real nodes.
