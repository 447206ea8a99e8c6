package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/api"
)

// A hospital has no node if it has members that its clients use, the acceptors hear none of them, and none answers this client.
// Word of a replica takes seconds to reach the acceptors, so their silence alone would raise an alarm at each start.

// maxUnservedLines bounds the problems that name such hospitals.
const maxUnservedLines = 8

// unheard returns the nodes of each hospital that has a replica or a gateway-only node, and none that is known to be up.
// A hospital that has only acceptors is left out, since the status names a dead acceptor anyway.
func (v *Verdict) unheard() map[string][]*api.Member {
	nodes := map[string][]*api.Member{}
	silent, served := map[string]bool{}, map[string]bool{}
	for _, name := range v.GetSilentReplicas() {
		silent[name] = true
	}
	for _, m := range v.GetMembers() {
		uses := m.GetAcceptor() || m.GetVoting() || m.GetReplica() || m.GetGatewayOnly()
		if !uses || m.GetBarred() || m.GetStanding() == api.Standing_STANDING_RELEASED {
			continue
		}
		nodes[m.GetHospital()] = append(nodes[m.GetHospital()], m)
		_, answered := v.answeredAt[m.GetName()]
		dead := m.GetAcceptor() && Leads(v.StatusResponse) && !peerNamed(v.StatusResponse, m.GetName()).GetAlive()
		served[m.GetHospital()] = served[m.GetHospital()] || answered || !silent[m.GetName()] && !dead
	}
	maps.DeleteFunc(nodes, func(hospital string, members []*api.Member) bool {
		return served[hospital] || !slices.ContainsFunc(members, func(m *api.Member) bool { return silent[m.GetName()] })
	})
	return nodes
}

// InDoubt reports, by a member's name, whether that member's own answer would show that its hospital has a node.
func (v *Verdict) InDoubt() map[string]bool {
	doubted := map[string]bool{}
	for _, members := range v.unheard() {
		for _, m := range members {
			doubted[m.GetName()] = true
		}
	}
	return doubted
}

// JudgeHospitals makes the verdict unhealthy while a hospital has no node. The members [Verdict.InDoubt] must have been asked.
// That is routine work if all that hospital's nodes are drained.
func (v *Verdict) JudgeHospitals() {
	nodes := v.unheard()
	v.unserved = slices.Sorted(maps.Keys(nodes))
	for i, hospital := range v.unserved {
		var names []string
		drained := true
		for _, m := range nodes[hospital] {
			names = append(names, m.GetName())
			drained = drained && m.GetDrainedUntilMs() > 0
		}
		v.Routine = drained && (v.Healthy || v.Routine)
		v.Healthy = false
		if i < maxUnservedLines {
			v.Problems = append(v.Problems, fmt.Sprintf("%s has no node that is up: start %s", hospital, strings.Join(names, " or ")))
		}
	}
	if more := len(v.unserved) - maxUnservedLines; more > 0 {
		v.Problems = append(v.Problems, fmt.Sprintf("more hospitals have no node that is up: %d", more))
	}
}

// markLight calls a member light if any node has seen it ask about its feed. A light node need not have asked the leader.
func (rs *Reports) markLight(v *Verdict) {
	light := map[string]bool{}
	for _, r := range rs.All {
		for _, m := range r.Status.GetMembers() {
			if m.GetLight() {
				light[m.GetName()] = true
			}
		}
	}
	for _, m := range v.GetMembers() {
		m.Light = m.GetGatewayOnly() && light[m.GetName()]
	}
}
