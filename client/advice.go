package client

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/api"
)

// advise says what an operator can do about a status. docs/runbook.md has the whole procedures.
func advise(s *Status, campaign *api.Campaign) []string {
	if s.Fork {
		return []string{`Erase nothing, and follow "A fork" in docs/runbook.md.`}
	}
	if !s.Fresh {
		return append([]string{"Start every acceptor and matchmaker that is down, and check the network between them. Erase nothing."}, adviseVouch(campaign)...)
	}
	advice := []string{}
	for _, name := range s.Convicted {
		advice = append(advice, fmt.Sprintf("Replace %s if it has roles, and never start it again: kestrel revoke %[1]s", name))
	}
	if s.Healthy || s.Leader != s.Node { // only the leader knows who is down
		return advice
	}
	var down, spares []string
	for _, m := range s.Members {
		switch alive := m.Heartbeat != nil && m.Heartbeat.Alive; {
		case alive && slices.Contains(s.Spares, m.Name):
			spares = append(spares, m.Name)
		case !alive && m.Standing == "serving" && (slices.Contains(s.Acceptors, m.Name) || slices.Contains(s.Matchmakers, m.Name)):
			down = append(down, m.Name)
		}
	}
	for i, name := range down {
		if i < len(spares) {
			advice = append(advice, fmt.Sprintf("Start %s, or replace it: kestrel member replace %[1]s=%s", name, spares[i]))
		} else {
			advice = append(advice, fmt.Sprintf("Start %s, or enrol and start a spare to replace it.", name))
		}
	}
	advice = append(advice, adviseVouch(campaign)...)
	if len(advice) == 0 {
		advice = append(advice, "Wait: the cluster is putting this right by itself. Stop no other node until it is healthy.")
	}
	return advice
}

func adviseVouch(campaign *api.Campaign) []string {
	if len(campaign.GetRecalled()) == 0 {
		return nil
	}
	name := campaign.GetRecalled()[0].GetName()
	return []string{fmt.Sprintf("If no more can be started, and the disk of %s has surely not been restored: kestrel vouch %[1]s", name)}
}
