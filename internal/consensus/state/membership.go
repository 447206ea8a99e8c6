package state

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"example.com/kestrel/ledger"
)

// A Membership says who the members are and which roles they should play. The
// leader works to make the certified groups match it, so a change that is
// committed gets finished whoever leads.
type Membership struct {
	Members []Member // in order of admission, until places are used again
	retired retired  // a snapshot has it as chunks

	Generation  ledger.Generation // the newest that the log has decided on
	Matchmakers ledger.Group      // that generation's

	// KeepFrom is the lowest height whose entries acceptors must hold. Those
	// below are in the archive, or discarded by the operators' choice.
	KeepFrom ledger.Height
	// Archive is the marker of the first store that a trim rested on. The archive has the blocks from ArchivedFrom
	// to KeepFrom. That trim sets both, for good, whatever becomes of the store.
	Archive      ledger.Hash
	ArchivedFrom ledger.Height
	Custody      Custody
	// Stores is the archive's, from protocol version 9: see stores.go. Copies is how many must have a block before nodes may drop it.
	Stores []Store
	Copies uint8
	// DealtAt is the block since which the pairs of hospitals have been dealt to the stores as they are now: see deal.go.
	// LastDeal is the one before, or zero.
	DealtAt  ledger.Height
	LastDeal Deal

	// Protocol is the log's version. UpgradeAskedBy is the hospital whose operator has asked for the next, if one has.
	Protocol       ledger.Protocol
	UpgradeAskedBy string
	// SwitchedAt is the time of the block that took the log to version 9, or 0 if the log began there.
	SwitchedAt uint64

	Sealing Sealing // from protocol version 9

	Scopes  Scopes
	Linkers []Linker // from protocol version 9

	Drains []Drain // from protocol version 9; those that wait are in the order of their turns

	Limits  Limits    // from protocol version 9
	Removed []Removal // likewise, in order of name

	OutlinesOff bool // no scoped key is given outlines; likewise

	asks []ask // oldest first
	dip  dip

	Revoked []Revocation // in order of keys
	Actions Actions
}

func newMembership(genesis *ledger.Genesis) *Membership {
	r := &Membership{retired: newRetired(nil), KeepFrom: 1, Custody: newCustody(), Protocol: ledger.FirstProtocol}
	_, r.Matchmakers = genesis.Groups()
	for i, f := range genesis.Founders {
		r.Members = append(r.Members, Member{NodeInfo: f.NodeInfo(), Acceptor: f.Acceptor, Matchmaker: f.Matchmaker})
		if f.Acceptor {
			r.Members[i].Rank = uint8(len(r.Keys(IsAcceptor)) - 1)
		}
	}
	return r
}

// Member returns the member with the given key, or nil.
func (r *Membership) Member(key ledger.Key) *Member {
	if i := r.Index(key); i >= 0 {
		return &r.Members[i]
	}
	return nil
}

// placeHints has where a key was last found, by its first two bytes. Every pack's signer is looked up several times, among thousands.
// A hint is checked before it is used, so it changes no result, and every copy of every membership can share it.
var placeHints [1 << 16]atomic.Int32

// Index returns the member's place, which does not change until long after its release, or -1.
func (r *Membership) Index(key ledger.Key) int {
	hint := &placeHints[binary.LittleEndian.Uint16(key[:])]
	if i := int(hint.Load()); i < len(r.Members) && r.Members[i].Enrolment.Key == key {
		return i
	}
	for i := range r.Members {
		if k := &r.Members[i].Enrolment.Key; k[0] == key[0] && *k == key { // the first byte nearly always decides
			hint.Store(int32(i)) //nolint:gosec // members are far fewer
			return i
		}
	}
	return -1
}

// Has reports whether the node info is a member's present one, and is signed or is from genesis.
func (r *Membership) Has(nodeInfo NodeInfo) bool {
	m := r.Member(nodeInfo.Enrolment.Key)
	return m != nil && m.Same(nodeInfo) && (m.Serial == 0 || m.Signature != ledger.Signature{})
}

// Named returns the member with the given name, or nil.
func (r *Membership) Named(name string) *Member {
	for i := range r.Members {
		if r.Members[i].Name() == name {
			return &r.Members[i]
		}
	}
	return nil
}

// Released reports whether the key is that of a member that has been let go.
func (r *Membership) Released(key ledger.Key) bool {
	if m := r.Member(key); m != nil {
		return m.Standing == Released
	}
	return r.retired.has(key)
}

// ReleasedBy reports whether the key is that of a leaver whose release is in the block at a height, or in an earlier one.
func (r *Membership) ReleasedBy(key ledger.Key, h ledger.Height) bool {
	m := r.Member(key)
	return m != nil && m.ReleasedAt > 0 && m.ReleasedAt <= h
}

// NameOf returns the member's name, or its key if it is no member.
func (r *Membership) NameOf(key ledger.Key) string {
	if m := r.Member(key); m != nil {
		return m.Name()
	}
	return key.String()
}

// Keys lists, in key order, the members that want accepts.
func (r *Membership) Keys(want func(*Member) bool) []ledger.Key {
	var keys []ledger.Key
	for i := range r.Members {
		if want(&r.Members[i]) {
			keys = append(keys, r.Members[i].Key())
		}
	}
	slices.SortFunc(keys, ledger.Key.Compare)
	return keys
}

// Acceptors lists the members that should be acceptors, each newcomer where its leaver was.
func (r *Membership) Acceptors() (acceptors []*Member) {
	for i := range r.Members {
		if m := &r.Members[i]; m.Acceptor {
			acceptors = append(acceptors, m)
		}
	}
	slices.SortStableFunc(acceptors, func(a, b *Member) int { return int(a.Rank) - int(b.Rank) })
	return acceptors
}

// Allows reports whether the nodes, in key order, may follow the present group: they are the
// same nodes, or exactly those that have the role. So a leader cannot pick its own, nor mix the two.
func (r *Membership) Allows(next []ledger.Key, present ledger.Group, role Role) bool {
	return slices.Equal(next, present.Nodes()) || slices.Equal(next, r.Keys(role))
}

// HasArchive reports whether the log has recorded an archive. No node's own settings say otherwise.
func (r *Membership) HasArchive() bool { return r.Archive != ledger.Hash{} }

// LacksArchive reports whether the log has an archive or is about to, and the member has no address for it. Such a member is given no role.
func (r *Membership) LacksArchive(m *Member) bool { return r.expectsArchive() && !m.HasArchive }

// expectsArchive reports whether the log has recorded an archive, or enough acceptors have an address for its first trim to record one.
func (r *Membership) expectsArchive() bool {
	if r.HasArchive() || !r.ReadsBack() {
		return true
	}
	lead := 0
	for i := range r.Members {
		if m := &r.Members[i]; m.Acceptor && m.HasArchive {
			lead++
		} else if m.Acceptor {
			lead--
		}
	}
	return lead > 0
}

// Waived reports whether a leaver may be released while the archive is failing, whatever the other acceptors lack.
// That takes operators of two hospitals, unless one hospital has all the acceptors.
func (r *Membership) Waived(leaver *Member) bool {
	first, second := leaver.WaivedBy[0], leaver.WaivedBy[1]
	others := slices.ContainsFunc(r.Acceptors(), func(m *Member) bool { return m.Enrolment.Hospital != first })
	return second != "" || first != "" && !others
}

// RolesAt counts a hospital's members that have roles.
func (r *Membership) RolesAt(hospital string) int {
	return len(r.Keys(func(m *Member) bool { return m.HasRole() && m.Enrolment.Hospital == hospital }))
}

func (r *Membership) Code(c *ledger.Codec) {
	ledger.Byte(c, &r.Protocol)
	c.String(&r.UpgradeAskedBy)
	ledger.Each(c, &r.Members, func(m *Member) {
		m.NodeInfo.Code(c) //nolint:staticcheck // m.Code would seem to cover the whole member
		c.Bool(&m.Acceptor)
		c.Bool(&m.Matchmaker)
		ledger.Byte(c, &m.Standing)
		m.Successor.Code(c)
		ledger.Byte(c, &m.Rank)
		ledger.Uint64(c, &m.Changed)
		if m.IsLeaver() {
			m.LeftBy.Code(c)
			c.String(&m.WaivedBy[0])
			c.String(&m.WaivedBy[1])
		}
		if m.IsLeaver() && r.Protocol >= ledger.Protocol8 {
			m.left.Code(c)
		}
		if !m.Seated() && r.Protocol >= ledger.Protocol9 {
			ledger.Uint64(c, &m.ReleasedAt)
		}
	})
	ledger.Uint64(c, &r.Generation)
	r.Matchmakers.Code(c)
	ledger.Uint64(c, &r.KeepFrom)
	r.Archive.Code(c)
	ledger.Uint64(c, &r.ArchivedFrom)
	ledger.Each(c, &r.Revoked, func(v *Revocation) { v.code(c, r.Protocol) })
	r.Actions.Code(c)
	r.retired.Code(c)
	if r.Protocol >= ledger.Protocol7 {
		r.Custody.Code(c)
		r.Scopes.Code(c)
	} else if c.Decoding() {
		r.Custody = newCustody()
	}
	if r.Protocol >= ledger.Protocol8 {
		ledger.List(c, &r.asks)
		r.dip.Code(c)
	}
	if r.Protocol >= ledger.Protocol9 {
		ledger.List(c, &r.Stores)
		ledger.Byte(c, &r.Copies)
		ledger.List(c, &r.Linkers)
		ledger.Uint64(c, &r.DealtAt)
		r.LastDeal.Code(c)
		ledger.Uint64(c, &r.SwitchedAt)
		r.Scopes.codeDays(c)
		r.Sealing.Code(c)
		ledger.List(c, &r.Drains)
		r.Limits.Code(c)
		ledger.List(c, &r.Removed)
		c.Bool(&r.OutlinesOff)
		if len(r.Stores) > MaxStores || len(r.Stores) > 0 && r.Copies == 0 {
			c.Reject("its stores are too many, or need no copies")
		}
	}
}
