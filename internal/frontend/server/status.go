package server

import (
	"context"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// statusTimeout is how long Status tries for a quorum before it answers without.
	statusTimeout = 1500 * time.Millisecond

	maxOwnProblems = 32 // of all members together
	// verdictTimeout is how long it then waits for the leader's verdict on that moment.
	verdictTimeout = 500 * time.Millisecond
)

func (s *server) Members(ctx context.Context, req *api.MembersRequest) (*api.MembersResponse, error) {
	status, log, id := s.node.Status(), s.lineage.ID(), caller(ctx)
	res := &api.MembersResponse{
		Node: s.credentials.Name, Log: log[:], Height: uint64(status.Committed.Height),
		Leader: s.leaderName(status), Charter: status.Committed.Charter[:],
	}
	for i := range status.Membership.Members {
		m := &status.Membership.Members[i]
		useful := m.Standing != state.Released && (!m.Relayed() || m.Enrolment.Hospital == id.Hospital)
		if !req.Brief || useful || m.Name() == req.Also || m.Name() == res.Node || s.forkDetector.Barred(m.Key()) {
			member := s.member(status, m)
			member.NodeInfo = ledger.Marshal(&m.NodeInfo)
			res.Members = append(res.Members, member)
		}
	}
	return res, nil
}

func (s *server) Status(ctx context.Context, _ *api.StatusRequest) (res *api.StatusResponse, err error) {
	err = s.use(ctx, func(ctx context.Context) error {
		status, fresh, healthy := s.verdict(ctx)
		res = s.describe(status)
		res.Fresh, res.Healthy = fresh, healthy
		if fresh && status.Leads() {
			res.Tolerates = new(uint32(status.Tolerates()))
		}
		if fresh {
			res.SilentReplicas = s.silentReplicas(status.Membership)
		}
		switch {
		case !fresh:
			res.Problems = append(res.Problems, res.Node+" could not reach a quorum, so what it says may be out of date")
		case !healthy && len(res.Problems) == 0:
			res.Problems = []string{"the leader has not found every seat current and every copy whole: ask " + res.Leader + " why"}
		}
		res.Problems = append(res.Problems, ownProblems(status)...)
		return context.Cause(ctx)
	})
	status := s.node.Status()
	if s.halted() {
		res, err = s.describe(status), nil
		res.Problems, res.Peers, res.Campaign = nil, nil, nil // they are as of the halt
	}
	if err == nil {
		s.addAlarm(res, status.Membership)
	}
	return res, err
}

// verdict counts the cluster healthy only if the leader found it so at a height
// that was committed during the call. An older verdict may predate a failure.
func (s *server) verdict(ctx context.Context) (status *paxos.Status, fresh, healthy bool) {
	quorum, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	head, err := s.head(quorum, true)
	if err != nil || s.relayed() { // one that is relayed to gives its own view only when no acceptor would
		return s.node.Status(), false, false
	}
	verdict, cancel := context.WithTimeout(ctx, verdictTimeout)
	defer cancel()
	status, err = s.await(verdict, func(status *paxos.Status) bool {
		return min(status.Committed.Height, status.HealthyThrough) >= head.Height
	})
	return status, true, err == nil
}

func (s *server) describe(status *paxos.Status) *api.StatusResponse {
	membership, charter, head := status.Membership, status.Charter, s.gateway.Head()
	res := &api.StatusResponse{
		Node: s.credentials.Name, Problems: slices.Clone(status.Problems), Routine: status.Routine, Leader: s.leaderName(status),
		Acceptors:   names(membership, charter.Acceptors.Nodes()),
		Matchmakers: names(membership, charter.Matchmakers().Nodes()),
		Spares:      names(membership, membership.Keys((*state.Member).Spare)),
		Members:     s.members(status),
	}
	if s.archive != nil {
		res.Archive = s.archive()
	}
	last := status.Committed
	if head.Height > 0 {
		last, res.Commit = head.Header, ledger.Marshal(&head.Commit)
	}
	res.NextPosition, res.Height, res.Round = uint64(last.End()), uint64(last.Height), last.Round.String()
	for i := range membership.Members {
		m := &membership.Members[i]
		if p, ok := status.Peers[m.Key()]; ok {
			res.Peers = append(res.Peers, &api.Peer{
				Name: m.Name(), Alive: p.Alive, Committed: uint64(p.Committed),
				HoldsFrom: uint64(p.Holding.From), HoldsThrough: uint64(p.Holding.Through),
				Current: status.Current(m.Key()), Whole: status.Whole(m.Key()), Stuck: p.Stuck,
			})
		}
	}
	if campaign := status.Campaign; campaign != (ledger.Round{}) {
		res.Campaign = &api.Campaign{Round: ledger.Marshal(&campaign)}
		for _, seat := range status.Recalled {
			res.Campaign.Recalled = append(res.Campaign.Recalled, &api.Seat{Name: membership.NameOf(seat.Node), Seat: ledger.Marshal(&seat)})
		}
	}
	return res
}

func (s *server) silentReplicas(membership *state.Membership) (names []string) {
	heard := s.node.Heard()
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Replica && m.Relayed() && !heard(i) {
			names = append(names, m.Name())
		}
	}
	return names
}

// ownProblems gathers what members say of themselves. It is each one's word, so
// it is put under its name and cannot steer a terminal.
func ownProblems(status *paxos.Status) (problems []string) {
	for i := range status.Membership.Members {
		m := &status.Membership.Members[i]
		for _, problem := range status.Peers[m.Key()].Problems {
			problem = strings.Join(strings.FieldsFunc(strings.ToValidUTF8(problem, ""), func(r rune) bool { return !unicode.IsPrint(r) }), " ")
			problems = append(problems, m.Name()+": "+strings.TrimPrefix(problem, m.Name()+": "))
		}
	}
	return problems[:min(len(problems), maxOwnProblems)]
}

func (s *server) leaderName(status *paxos.Status) string {
	if status.Leader == (ledger.Seat{}) || s.halted() {
		return ""
	}
	return status.Membership.NameOf(status.Leader.Node)
}

// names lists the given members in order of admission, which reads better than the order of keys.
func names(membership *state.Membership, keys []ledger.Key) []string {
	var names []string
	for i := range membership.Members {
		if m := &membership.Members[i]; slices.Contains(keys, m.Key()) {
			names = append(names, m.Name())
		}
	}
	return names
}

var standings = map[state.Standing]api.Standing{
	state.Serving:     api.Standing_STANDING_SERVING,
	state.Leaving:     api.Standing_STANDING_LEAVING,
	state.Withdrawing: api.Standing_STANDING_WITHDRAWING,
	state.Released:    api.Standing_STANDING_RELEASED,
}

func (s *server) members(status *paxos.Status) []*api.Member {
	list := make([]*api.Member, len(status.Membership.Members))
	for i := range list {
		list[i] = s.member(status, &status.Membership.Members[i])
	}
	return list
}

func (s *server) member(status *paxos.Status, m *state.Member) *api.Member {
	_, voting := status.Charter.Acceptors.SeatOf(m.Key())
	member := &api.Member{
		Name: m.Name(), Hospital: m.Enrolment.Hospital, Site: m.Site, Key: m.Enrolment.Key[:], ClientAddress: m.ClientAddress,
		Acceptor: m.Acceptor, Matchmaker: m.Matchmaker, Replica: m.Replica, Standing: standings[m.Standing],
		GatewayOnly: m.GatewayOnly, Barred: s.forkDetector.Barred(m.Key()), Voting: voting,
	}
	if m.Successor != (ledger.Key{}) {
		member.Successor = status.Membership.NameOf(m.Successor)
	}
	return member
}
