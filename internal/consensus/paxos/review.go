package paxos

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// maxProblems bounds the sentences in one status.
const maxProblems = 16

// A report is the part of the status that is worked out once a heartbeat, not at each call.
type report struct {
	healthyThrough ledger.Height
	problems       []string
	peers          map[ledger.Key]PeerStatus
	campaign       ledger.Round
	recalled       []ledger.Seat
}

// review works out the report afresh. Only the leader can judge the members, so other
// nodes repeat its verdict.
func (c *Core) review() {
	r := report{peers: map[ledger.Key]PeerStatus{}}
	for _, node := range c.membership().Keys(func(m *state.Member) bool {
		return m.Standing != state.Released && !m.Relayed() || m.Key() == c.seat.Node
	}) {
		if p := c.peer(node); p != nil {
			r.peers[node] = PeerStatus{true, p.Seat(), p.Committed, p.Holding, p.Problems}
		} else if p := c.view.peers[node]; p != nil {
			r.peers[node] = PeerStatus{false, p.Seat(), p.Committed, p.Holding, nil}
		}
	}
	switch {
	case c.lead != nil:
		c.reviewMembers(&r)
	case c.leaderAlive():
		r.healthyThrough, r.problems = c.view.healthyThrough, c.view.problems
	default:
		r.say("there is no leader")
	}
	if c.campaign != nil && (c.lead == nil || c.now > c.campaign.startedAt+planTimeout) {
		c.reviewCampaign(&r)
	}
	c.report = r
}

// say adds a problem, once. A cluster with any problem is not healthy.
func (r *report) say(format string, args ...any) {
	problem := fmt.Sprintf(format, args...)
	problem = strings.ToValidUTF8(problem[:min(len(problem), ledger.MaxStringBytes)], "")
	r.healthyThrough = 0
	if len(r.problems) < maxProblems && !slices.Contains(r.problems, problem) {
		r.problems = append(slices.Clip(r.problems), problem)
	}
}

// reviewMembers is the leader's verdict: what is wrong with each member, or else the
// height through which all of them have synced.
func (c *Core) reviewMembers(r *report) {
	certified, membership := c.chain.Charter(), c.membership()
	through := c.chain.Height()
	for i := range membership.Members {
		m := &membership.Members[i]
		if !m.HasRole() {
			if m.IsLeaver() {
				r.say("%s is leaving, and is not yet released", m.Name())
			}
			continue
		}
		switch p := c.peer(m.Key()); {
		case p == nil:
			r.say("%s is not answering", m.Name())
		case m.Acceptor && !certified.Acceptors.Has(p.Seat()), m.Matchmaker && !certified.Matchmakers().Has(p.Seat()):
			r.say("%s is catching up, and waits for its seat", m.Name())
		case m.Acceptor && !p.Holding.Current(membership, certified):
			r.say("%s is copying history%s", m.Name(), timeLeft(p.Holding.CopyTime))
		case m.Acceptor && p.Holding.ArchiveFault:
			r.say("the archive needs attention")
		case m.Acceptor:
			through = min(through, p.Holding.synced())
		default:
			through = min(through, p.Committed)
		}
	}
	behind := 0
	for _, node := range certified.Acceptors.Nodes() {
		if p := c.peer(node); p != nil && p.Holding.Behind {
			behind++
		}
	}
	if c.lead.pushingBack = behind >= certified.Acceptors.Majority(); c.lead.pushingBack {
		r.say("appends are being slowed, since most acceptors are seconds behind in copying them: see to their links and disks, or to the archive")
	}
	if certified.Round != c.view.highest || certified.Round.Generation != membership.Generation {
		r.say("a new round is being opened")
	}
	if len(r.problems) == 0 {
		r.healthyThrough = through
	}
}

// timeLeft rounds an estimate coarsely, so that the sentence does not change at every heartbeat.
func timeLeft(d time.Duration) string {
	switch {
	case d < 5*time.Second:
		return ""
	case d < 2*time.Minute:
		return fmt.Sprintf(": about %d seconds to go", d.Round(10*time.Second)/time.Second)
	case d < 2*time.Hour:
		return fmt.Sprintf(": about %d minutes to go", d.Round(time.Minute)/time.Minute)
	default:
		return fmt.Sprintf(": about %d hours to go", d.Round(time.Hour)/time.Hour)
	}
}

// reviewCampaign says whose answers a campaign is waiting for.
func (c *Core) reviewCampaign(r *report) {
	b := c.campaign
	names := func(nodes []ledger.Key) string {
		var names []string
		for _, node := range nodes {
			names = append(names, c.membership().NameOf(node))
		}
		slices.Sort(names)
		return strings.Join(names, ", ")
	}
	if b.book == nil {
		r.say("too few acceptors are ready for an election: waiting for %s", names(b.silent()))
	}
	for _, q := range b.short {
		silent, recalled := slices.Clone(q.Of), ledger.Group{}
		for _, s := range q.Statements {
			silent = slices.DeleteFunc(silent, func(seat ledger.Seat) bool { return seat == s.By })
			if s.Recalled {
				recalled = append(recalled, s.By)
			}
		}
		r.say("round %v is short of a quorum: no answer from %s", b.round, names(silent.Nodes()))
		if len(recalled) > 0 {
			r.say("these have restarted, and their disks could be old: %s; start another node, or vouch for a disk", names(recalled.Nodes()))
			r.campaign, r.recalled = b.round, addSeats(r.recalled, recalled...)
		}
	}
}

// maxOwnProblems bounds what one member may say of itself in a heartbeat.
const maxOwnProblems = 4

// Complain sets what the node tells the leader of its own troubles, in sentences.
// They are for operators, and decide nothing.
func (c *Core) Complain(problems []string) {
	var own report
	for _, problem := range problems[:min(len(problems), maxOwnProblems)] {
		own.say("%s", problem)
	}
	c.complaints = own.problems
}
