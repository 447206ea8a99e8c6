package admin

import "slices"

// A StoreStatus says how far one store of the archive has got. Each store is a whole archive.
type StoreStatus struct {
	Name   string `json:"name"`
	Marker string `json:"marker"` // in hex; empty until the acceptors have found the store
	// Leaving says that two hospitals have asked to drop it, and the others do not yet have everything.
	Leaving bool `json:"leaving"`

	// LackingBlocks counts those of the archive's TrimmedBlocks that it has yet to be given. DamagedBlocks counts those that it had, and lost.
	LackingBlocks uint64 `json:"lacking_blocks"`
	DamagedBlocks uint64 `json:"damaged_blocks"`
	// Stocked says that it has been given the other stores' objects that are no blocks, such as records of access.
	Stocked bool `json:"stocked"`

	// The rest is as the node that answered finds it.
	Away          bool    `json:"away"`
	OnlyBackup    bool    `json:"only_backup"` // it allows deletes, so no drop rests on it
	LagSeconds    float64 `json:"lag_s"`
	RefillSeconds uint64  `json:"refill_s"` // about how long it takes to give it what it lacks; 0 if there is no telling
	ScrubSeconds  uint64  `json:"scrub_s"`  // about how long it takes to read all of it back; likewise
}

// A StoreAsk is one hospital's command on the stores, which holds once another's operator runs it too.
type StoreAsk struct {
	Hospital string `json:"hospital"`
	Command  string `json:"command"`
}

// Store returns the listed store with a name, or nil.
func (a *ArchiveStatus) Store(name string) *StoreStatus {
	if i := slices.IndexFunc(a.Stores, func(s StoreStatus) bool { return s.Name == name }); i >= 0 {
		return &a.Stores[i]
	}
	return nil
}
