package state

import (
	"slices"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// From protocol version 9 the log lists the stores of its archive, and records which blocks each has. Every store is a whole archive.
//
// Invariant: a block is in a store's Has only if a majority of the acceptors have witnessed that one hospital stored it
// there and another read it back. So whether a node's copy is a cache is arithmetic on the log, and takes no reading.

const (
	// MaxStores bounds the stores that a log lists, those that are being dropped among them.
	MaxStores = 4
	// DefaultCopies is how many stores must have a block before nodes may drop it, unless the operators say otherwise.
	DefaultCopies = 2
	// MainStore is the name of the one archive that a log had before it listed its stores.
	MainStore = "main"

	maxStoreNameBytes = 32
)

// A Store is one whole copy of the archive. The log has its name, and each node's settings give that name an address.
type Store struct {
	Name string
	// Marker tells the store from any other place. It is zero until the acceptors have found one. MarkedAt is the block that recorded it.
	Marker   ledger.Hash
	MarkedAt ledger.Height

	// Has is the blocks that it is witnessed to have, below KeepFrom or above. The log may forget some, and never adds one unwitnessed.
	Has ranges.Ranges
	// Damaged is the blocks that it had, and was then found to lack. DamagedAt is the block that last added to them.
	Damaged   ranges.Ranges
	DamagedAt ledger.Height

	// StockedAt is a height at which it had every object of the other stores that is no segment, or 0.
	StockedAt ledger.Height
	// LeavingSince is the block in which two hospitals asked to drop it, or 0. No trim rests on it from then on.
	LeavingSince ledger.Height

	// GroupsAt is the last block whose round it is witnessed to have under groups/, or 0. See stores_groups.go.
	GroupsAt ledger.Height
	// WaivedAt is the block in which two hospitals last let releases go on without it, or 0.
	WaivedAt ledger.Height
}

// Leaving reports whether the store is to be dropped, once the others have everything.
func (s *Store) Leaving() bool { return s.LeavingSince != 0 }

// ValidStoreName reports whether a name is of 1 to 32 small letters, digits and hyphens, and begins with a letter.
func ValidStoreName(name string) bool {
	for i, c := range []byte(name) {
		if letter := 'a' <= c && c <= 'z'; !letter && (i == 0 || c != '-' && (c < '0' || c > '9')) {
			return false
		}
	}
	return name != "" && len(name) <= maxStoreNameBytes
}

// StoreSettings is what a node's settings say of the archive. A majority's become the log's first list of stores.
type StoreSettings struct {
	Names  [MaxStores]string // in order, and then empty ones
	Copies uint8
}

// NewStoreSettings takes at most MaxStores names, in any order. With no number of copies it has DefaultCopies.
func NewStoreSettings(names []string, copies int) StoreSettings {
	s := StoreSettings{Copies: DefaultCopies}
	if 0 < copies && copies <= MaxStores {
		s.Copies = uint8(copies)
	}
	copy(s.Names[:], slices.Sorted(slices.Values(names)))
	return s
}

// List returns the names.
func (s StoreSettings) List() []string {
	return slices.DeleteFunc(s.Names[:], func(name string) bool { return name == "" })
}

// AllowsDrops reports whether there are as many stores as copies. Otherwise they are only backups.
func (s StoreSettings) AllowsDrops() bool { return len(s.List()) >= int(s.Copies) }

// Continues reports whether a log that has left blocks to its one archive can take these settings, and go on dropping blocks.
func (s StoreSettings) Continues() bool {
	return s.AllowsDrops() && slices.Contains(s.List(), MainStore)
}

func (s StoreSettings) valid() bool {
	names := s.List()
	return len(names) > 0 && s == NewStoreSettings(names, int(s.Copies)) && int(s.Copies) <= max(len(names), DefaultCopies) &&
		len(slices.Compact(slices.Clone(names))) == len(names) && !slices.ContainsFunc(names, func(name string) bool { return !ValidStoreName(name) })
}

// ReadsBack reports whether the log has yet to list its stores. Until it does, a node reads back from the archive all that it drops.
func (r *Membership) ReadsBack() bool { return len(r.Stores) == 0 }

// ListedStores returns the log's stores, which the caller must not change. Before the log lists any, a recorded archive is the store [MainStore].
func (r *Membership) ListedStores() []Store {
	if !r.ReadsBack() || !r.HasArchive() {
		return r.Stores
	}
	c := &r.Custody
	return []Store{{Name: MainStore, Marker: r.Archive, Has: r.Trimmed().Minus(c.Damaged), Damaged: c.Damaged, DamagedAt: c.DamagedAt}}
}

// Store returns the one of [Membership.ListedStores] with a name, or nil.
func (r *Membership) Store(name string) *Store {
	stores := r.ListedStores()
	if i := slices.IndexFunc(stores, func(s Store) bool { return s.Name == name }); i >= 0 {
		return &stores[i]
	}
	return nil
}

// CopiesNeeded returns how many stores must have a block before a node may drop it.
func (r *Membership) CopiesNeeded() int {
	if r.ReadsBack() {
		return 1
	}
	return int(r.Copies)
}

// Trimmed returns the blocks that the log has left to the stores: those below KeepFrom that were neither discarded before, nor written off.
// Of those that have expired, a store owes only the evidence.
func (r *Membership) Trimmed() ranges.Ranges {
	return r.Custody.Lost.Holes(ranges.Range{Low: max(r.OwedFrom(), 1), High: r.KeepFrom - 1})
}

// Lacks returns the trimmed blocks that a store has yet to be given.
func (r *Membership) Lacks(s *Store) ranges.Ranges { return r.Trimmed().Minus(s.Has) }

// ShortOfCopies returns the trimmed blocks whose entries are owed, and are in too few stores. A node's copy of one is no cache.
func (r *Membership) ShortOfCopies() ranges.Ranges { return r.owedIn(r.CopiesNeeded()) }

// InNoStore returns the trimmed blocks whose entries are owed, and that only nodes can have.
func (r *Membership) InNoStore() ranges.Ranges { return r.owedIn(1) }

// owedIn returns the trimmed blocks that have not expired, and are in fewer than some number of stores.
func (r *Membership) owedIn(copies int) ranges.Ranges {
	stores := r.ListedStores()
	if len(stores) == 0 {
		return nil
	}
	return r.Trimmed().Without(ranges.Range{Low: 1, High: r.Custody.ExpiredBelow - 1}).Minus(heldBy(stores, copies))
}

// heldBy returns the blocks that at least some number of the stores have.
func heldBy(stores []Store, copies int) ranges.Ranges {
	var sets []ranges.Ranges
	for _, s := range stores {
		sets = append(sets, s.Has)
	}
	return ranges.InAtLeast(copies, sets)
}

// otherStores returns a list of the caller's own, without one store.
func (r *Membership) otherStores(name string) []Store {
	return slices.DeleteFunc(slices.Clone(r.Stores), func(s Store) bool { return s.Name == name })
}

// OnlyIn returns the blocks whose entries are owed, and that no store but this one has.
func (r *Membership) OnlyIn(s *Store) ranges.Ranges {
	owed := r.Trimmed().Without(ranges.Range{Low: 1, High: r.Custody.ExpiredBelow - 1})
	return owed.Common(s.Has).Minus(heldBy(r.otherStores(s.Name), 1))
}

func (s *Store) Code(c *ledger.Codec) {
	c.String(&s.Name)
	s.Marker.Code(c)
	ledger.Uint64(c, &s.MarkedAt)
	s.Has.Code(c)
	s.Damaged.Code(c)
	ledger.Uint64(c, &s.DamagedAt)
	ledger.Uint64(c, &s.StockedAt)
	ledger.Uint64(c, &s.LeavingSince)
	ledger.Uint64(c, &s.GroupsAt)
	ledger.Uint64(c, &s.WaivedAt)
}

func (s *StoreSettings) Code(c *ledger.Codec) {
	for i := range s.Names {
		c.String(&s.Names[i])
	}
	ledger.Byte(c, &s.Copies)
}
