package state

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/kestrel/ledger"
)

// A NodeInfo is what a node says of itself.
type NodeInfo = ledger.NodeInfo

// plain reports whether the node info's words can be given to every client, and shown on a terminal.
func plain(nodeInfo *NodeInfo) bool {
	return !slices.ContainsFunc([]string{nodeInfo.PeerAddress, nodeInfo.ClientAddress, nodeInfo.Site, nodeInfo.Version}, func(s string) bool {
		return !utf8.ValidString(s) || strings.ContainsFunc(s, unicode.IsControl)
	})
}

// A Member is a node that the log has admitted.
type Member struct {
	NodeInfo
	Acceptor, Matchmaker bool // the roles that it should have
	Standing             Standing
	Successor            ledger.Key // who took over its roles

	Rank    uint8         // its place among the acceptors, which passes to its successor
	Changed ledger.Height // the block that last changed its roles
	// ReleasedAt is the block that released it as a leaver, or 0. It is kept from protocol version 9, until its roles next change.
	ReleasedAt ledger.Height
	LeftBy     ledger.Round // for a leaver, the last round without it that decided a generation; see ClearancesFor

	// WaivedBy is, for a leaver, the hospitals whose operators would do without its copies; see Waived.
	WaivedBy [2]string

	left departure // for a leaver
}

// A Role picks out the members that should be in one of the two groups.
type Role func(*Member) bool

// IsAcceptor is a Role.
func IsAcceptor(m *Member) bool { return m.Acceptor }

// IsMatchmaker is a Role.
func IsMatchmaker(m *Member) bool { return m.Matchmaker }

var roles = []Role{IsAcceptor, IsMatchmaker}

// A Standing is where a member is in its service.
type Standing uint8

// A serving member without roles is a spare or a replica.
const (
	Serving     Standing = iota
	Leaving              // replaced, but the log may still need its vote or its copy
	Withdrawing          // as Leaving, but its replacing another was cancelled, or it overstayed a drain: it serves again afterwards
	Released             // may be switched off
)

// Key returns the member's identity.
func (m *Member) Key() ledger.Key { return m.Enrolment.Key }

// Name returns what operators call the member.
func (m *Member) Name() string { return m.Enrolment.Name }

// HasRole reports whether the member should be an acceptor or a matchmaker.
func (m *Member) HasRole() bool { return m.Acceptor || m.Matchmaker }

// Spare reports whether the member stands by to replace another. A node can say that it
// is no replica, but only its enrolment can give it the right to a seat.
func (m *Member) Spare() bool {
	return m.Standing == Serving && !m.HasRole() && !m.Relayed() && m.Enrolment.Seatable
}

// Relayed reports whether the member hears of the log through others, and never from the leader.
func (m *Member) Relayed() bool {
	return (m.Replica || m.GatewayOnly) && m.Standing == Serving && !m.HasRole()
}

// IsLeaver reports whether the member has lost its roles and awaits release.
func (m *Member) IsLeaver() bool { return m.Standing == Leaving || m.Standing == Withdrawing }

// Seated reports whether the member has a role, or has yet to be released from one.
func (m *Member) Seated() bool { return m.HasRole() || m.IsLeaver() }
