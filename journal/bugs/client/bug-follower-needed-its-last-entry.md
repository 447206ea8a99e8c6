# A follower that had every entry was told that entries were discarded

**How it showed.** An independent tester of the clients left a log quiet for longer than its `retain_age`, and restarted the nodes in turn. `read --follow` and the HL7 bridge ended with "discarded", though they had missed nothing.
With an archive that was away, the follower got no new entry. That broke promises 45 and 56.

**Cause.** A Go reader asks each new node for the entry that it had last, to see that the node is on the same branch. That entry's body may be on no disk.

**Fix.** If such a stream brings no later entry, the next begins at the reader's own position. Its first block must then descend from the reader's last, by headers that the node gives, as for the Python client. The two ways take turns until one brings an entry.
"Discarded" is no longer believed if it names the very position that was asked for.

**Test.** `TestAFollowerGoesOnThoughItsLastEntryCannotBeRead`. Two of its cases fail without the fix, and the third without the check of descent. In the tester's script the follower and the bridge now go on.

**The fix let a liar keep a reader.** [An independent tester](../../checks/fixes-tried-pages.md) had a node send one entry and then say "discarded", over and over. The reader stayed, at six entries a second.
The same node is now asked again only if it has sent no block (`TestALiarCannotKeepAReadBySendingOneEntryAtATime`, which fails without that).

**Cost.** One more call after such a move, if empty blocks lie between the two entries.
