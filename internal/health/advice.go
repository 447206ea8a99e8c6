package health

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
)

// advise says what an operator can do about a status. docs/operate/runbook.md has the whole procedures.
// It also reports whether all that is unhealthy is work that the cluster is getting on with.
func advise(s *admin.Status, verdict *Verdict) (advice []string, working bool) {
	view := verdict.StatusResponse
	metEra := slices.ContainsFunc(s.Problems, func(problem string) bool { return strings.HasPrefix(problem, api.OtherEraWarning) })
	if s.Fork && metEra {
		return []string{
			"Erase nothing. The nodes that have halted are up: they have met a later era. Ask the holder of the recovery key whether it was meant.",
			"If it was, start that era's acceptors, and run kestrel node recover on each halted node.",
			`If a drill or a mistake began it, follow "An era that nobody chose" in docs/operate/runbook.md, which keeps every entry.`,
		}, false
	} else if s.Fork {
		return []string{`Erase nothing, and follow "A fork" in docs/operate/runbook.md.`}, false
	}
	if !s.Fresh && s.Room.Full { // the reserve is spent, so no block is made for a status
		return append(adviseRoom(s), "Start every acceptor and matchmaker that is down. Erase nothing."), false
	}
	if !s.Fresh {
		advice = []string{"Start every acceptor and matchmaker that is down, and check the network between them. Erase nothing."}
		return append(advice, adviseVouch(view)...), false
	}
	advice = []string{}
	for _, name := range s.Convicted {
		advice = append(advice, fmt.Sprintf("Replace %s if it has roles, and never start it again: kestrel revoke %[1]s", name))
	}
	if s.Healthy || s.Leader != s.Node { // only the leader knows who is down
		return advice, false
	}
	advice = slices.Concat(advice, adviseRoom(s), adviseMembers(s, verdict.faulty), adviseVouch(view))
	if len(advice) > 0 {
		return advice, false
	} else if !view.GetRoutine() {
		return []string{"See to the problems above: docs/operate/runbook.md has the procedures. Stop no node until the cluster is healthy."}, false
	}
	if slices.ContainsFunc(s.Members, func(m admin.Member) bool { return !m.DrainedUntil.IsZero() }) {
		return []string{"Wait: nodes are being patched. To stop another, take a turn with kestrel node drain."}, true
	}
	return []string{"Wait: every member that is needed is up, and is getting on. Stop no node until the cluster is healthy."}, true
}

// adviseMembers has a cure for each member that should have a role, and is down, barred or stuck. It replaces only the faulty.
func adviseMembers(s *admin.Status, faulty map[string]bool) (advice []string) {
	plan := newPlan(s)
	for _, m := range s.Members {
		answered := m.Heard != nil && m.Heard.By == ""
		var look string
		switch {
		case !m.Acceptor && !m.Matchmaker, !m.DrainedUntil.IsZero() && !m.Barred:
			continue
		case m.Barred:
			look = "Ask again whether the key of " + m.Name + " is barred"
		case (m.Heartbeat == nil || !m.Heartbeat.Alive) && answered:
			look = fmt.Sprintf("Look at why %s does not hear %s, which is up", s.Node, m.Name)
		case m.Heartbeat == nil || !m.Heartbeat.Alive:
			look = "Start " + m.Name
		case m.Heartbeat.Stuck:
			look = "Look at the log, the disk and the link of " + m.Name
		default:
			continue
		}
		switch {
		case !faulty[m.Name]:
			advice = append(advice, fmt.Sprintf("%s. Do not replace %s on this status: it has only the word of %s.", look, m.Name, s.Node))
			continue
		case m.Barred:
			advice = append(advice, fmt.Sprintf("The key of %s is barred, so %s", m.Name, plan.advise(m)))
		default:
			advice = append(advice, look+", or "+plan.advise(m))
		}
		for _, old := range s.Members {
			alive := old.Heartbeat != nil && old.Heartbeat.Alive
			if old.Successor == m.Name && old.Standing == "leaving" && !old.Barred && alive {
				advice = append(advice, fmt.Sprintf("Or keep %s, which cannot finish leaving without %s: kestrel member cancel %[1]s", old.Name, m.Name))
			}
		}
	}
	return advice
}

// advise uses up a spare for a member, and says how to replace that member.
func (p *plan) advise(m admin.Member) string {
	switch spare := p.replace(m); {
	case spare != "":
		return fmt.Sprintf("replace it: kestrel member replace %s=%s", m.Name, spare)
	case len(p.spares) > 0:
		return "enrol and start another hospital's spare to replace it: each that is up would give its hospital or its site most of the seats."
	}
	return "enrol and start a spare to replace it."
}

func adviseVouch(view *api.StatusResponse) []string {
	campaign := view.GetCampaign()
	switch {
	case len(campaign.GetRecalled()) == 0:
		return nil
	case slices.ContainsFunc(view.GetProblems(), func(problem string) bool { return strings.HasPrefix(problem, api.VouchWarning) }):
		return []string{"Do not vouch: a disk seems to have been restored. Mend the node that holds more, or its links. " +
			"Only if you know that it lies, and that none of these disks was restored: " + VouchCommand(campaign)}
	}
	return []string{"If no more can be started, and none of these disks can have been restored: " + VouchCommand(campaign)}
}

// VouchCommand returns the command that a candidate is waiting for.
func VouchCommand(campaign *api.Campaign) string {
	return "kestrel vouch " + strings.Join(recalledNames(campaign), " ")
}

func recalledNames(campaign *api.Campaign) (names []string) {
	for _, seat := range campaign.GetRecalled() {
		names = append(names, seat.GetName())
	}
	slices.Sort(names)
	return slices.Compact(names)
}
