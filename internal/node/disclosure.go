package node

import (
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/server"
)

func (n *node) newDisclosures() *disclosure.Recorder {
	dial := n.link.Dialer(n.machine.Dial)
	calls := &server.Config{Credentials: n.config.Credentials, Dial: dial, Node: n, ForkDetector: n.forkDetector, Roster: n.roster}
	return disclosure.New(disclosure.Config{
		Credentials: n.config.Credentials, Lineage: n.lineage, Folder: n.dataFolder(), MaxBytes: n.config.AccessBytes,
		Keepers: n.keepers, Spare: n.link.Out.ReserveLink, Scopes: n.patients.Scopes, Dial: calls.DialAccess,
	})
}

// keepers goes by the roles, so that a newcomer is handed the records before its leaver is released.
func (n *node) keepers() (keepers []disclosure.Member) {
	if n.roster != nil {
		for _, contact := range n.roster.Contacts() {
			keepers = append(keepers, disclosure.Member{Key: contact.Key, Address: contact.ClientAddress})
		}
		return keepers
	}
	for _, m := range n.Status().Membership.Acceptors() {
		keepers = append(keepers, disclosure.MemberOf(m))
	}
	return keepers
}
