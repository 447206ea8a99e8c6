package api

// VouchWarning begins the problem of a status which says that a restarted disk seems to be an old one. Nodes' names follow it.
const VouchWarning = "a vouch may lose entries, for these say that they hold more than the restarted disks, or hear a node that does: "

// OtherEraWarning begins the problem of a node that has halted because it met a later era, which gives up some of its blocks.
const OtherEraWarning = "FORK: the log has been recovered on a branch that this node is not on"

// SecondStoreStep is what the operators of a log with one archive must do before it lists its stores.
const SecondStoreStep = "give every full node a second store under [history.stores] in its node.toml, and restart them one at a time. " +
	"Or set history.copies = 1 there, and accept that rot in the one store loses entries"
