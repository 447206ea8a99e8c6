# An HL7 message waits for the archive (open)

**How it shows.** While the archive is away, a message gets `AR` if an entry of its patient within the resend window has left the nodes' disks.
Nothing is lost or doubled, and the message is taken once the archive is back. `TestKnownBugAnOrderWaitsForTheArchive` shows it.

**Cause.** The bridge keeps nothing, so it reads the patient's earlier messages to tell a new one from a resend. No index has their control ids.

**No fix is possible with what the nodes keep.** Take two runs that differ only in whether the archived message's control id is m1 or m2, and let m2 arrive.
It must be appended in the first and not in the second. The nodes' disks differ only in hashes and signatures, which cannot be tested without the archived block.
So a new bridge must wait in both, or be wrong in one. A fix must keep something more for each message.

| Option, only reasoned about | Why not yet |
|---|---|
| Take the message anyway | A resend would be a second order |
| A table on the bridge's disk | It would help only the bridge that took the earlier message, and only while that disk lasts |
| A second key for each entry | It changes the signed summary of a pack |
| Before each message, append a marker whose key is the control id. A message that wins its marker is new, and needs no history | It looks sound, but doubles the entries that the bridge writes, and every reader sees the markers |

Meanwhile, set `--resend-window` to fewer entries than the nodes' disks hold.

**The reason that the `AR` gave is fixed.** An independent tester saw it blame the quorum, which was well. A lookup that is not answered does not show why,
so the `AR` now says that it was the lookup, and that this needs the archive as well as a quorum. `TestAnOrderThatWaitsForTheArchiveDoesNotBlameTheQuorumAlone` fails without that.
