package node

// inheriting reports whether a leaver may have something, other than blocks, that this node has yet to take over.
// The loop calls it whenever it tells the core what the node holds, so it must not block.
func (n *node) inheriting() bool { return false }
