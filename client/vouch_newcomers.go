package client

import (
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// newcomers returns the named members that the directory lacks, and that have not been asked. The new acceptors of
// an era are such: until it has a commit they are in no charter, and have signed no address that the log has.
func (v *vouching) newcomers() (nodes []*node) {
	known := map[string]bool{}
	for _, n := range v.nodes.bestOfAll(anyNode) {
		known[n.name()] = true
	}
	for n := range v.asked {
		known[n.name()] = true
	}
	wanted := func(m *api.Member) bool {
		allowed := v.options.Node == "" || v.options.Node == m.GetName()
		return allowed && !known[m.GetName()] && slices.Contains(v.names, m.GetName())
	}
	v.nodes.enrolled(wanted, func(info *ledger.NodeInfo) bool {
		if !v.nodes.isBarred(info.Enrolment.Key) {
			v.nodes.mu.Lock()
			defer v.nodes.mu.Unlock()
			nodes = append(nodes, v.nodes.newNode(*info, info.ClientAddress))
		}
		return true
	})
	return nodes
}
