package api

// DisksFull is why an append is refused, or waits, while the log has no room.
const DisksFull = "most acceptors' disks are full: appends go on once the archive's stores are back or room is made, and kestrel status says how"

// LookupsWait is why a lookup is refused by a node that is sound, and has all the lookups that it can serve.
// Any other node would have to read more of the archive for it, so a client asks the same node again.
const LookupsWait = "this node has all the lookups that it can serve: try it again shortly"
