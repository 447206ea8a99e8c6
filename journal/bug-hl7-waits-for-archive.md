# An HL7 message waits for the archive (open)

**How it shows.** While the archive is away, a message gets `AR` if an entry of its patient within the resend window has left the nodes' disks.
Nothing is lost or doubled, and the message is taken once the archive is back. `TestKnownBugAnOrderWaitsForTheArchive` shows it.

**Cause.** The bridge keeps nothing, so it reads the patient's earlier messages to tell a new one from a resend. No index has their control ids.

| Option, only reasoned about | Why not yet |
|---|---|
| Take the message anyway | A resend would be a second order |
| A second key for each entry | It changes the signed summary of a pack |
| Before each message, append a marker whose key is the control id. A message that wins its marker is new, and needs no history | It looks sound, but doubles the entries that the bridge writes, and every reader sees the markers |

Meanwhile, set `--resend-window` to fewer entries than the nodes' disks hold.
