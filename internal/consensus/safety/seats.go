package safety

import "example.com/kestrel/ledger"

// Incarnations returns those of the seats that the disk may speak for.
func (d Disk) Incarnations() []ledger.Incarnation { return d.read().incarnations }
