package api

// DisksFull is why an append is refused, or waits, while the log has no room.
const DisksFull = "most acceptors' disks are full: appends go on once the archive's stores are back or room is made, and kestrel status says how"
