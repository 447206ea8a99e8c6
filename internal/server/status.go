package server

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/ledger"
)

const maxOwnProblems = 32 // of all members together

// A statusServer describes the cluster and its members.
type statusServer struct {
	*host
	endorsements *endorsementFetcher
	activity     *activity
	freshness    *freshness

	archive    func(*paxos.Status) *api.ArchiveStatus
	unanswered func(time.Duration) []ledger.Key
	caughtUp   func() error
	volume     string
}

func (s *statusServer) Members(ctx context.Context, req *api.MembersRequest) (*api.MembersResponse, error) {
	status := s.node.Status()
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		call.ResponseHeader().Set(api.IncarnationHeader, strconv.FormatUint(uint64(status.Seat.Incarnation), 10))
	}
	var nonce ledger.Nonce
	if len(req.Nonce) > 0 && ledger.Unmarshal(req.Nonce, (*ledger.Hash)(&nonce)) != nil {
		return nil, invalid("nonce: it must have %d bytes", len(nonce))
	}
	ownClient := caller(ctx).Hospital == s.credentials.Hospital && !caller(ctx).Node
	if req.Endorse {
		return &api.MembersResponse{Endorsement: s.endorse(status, caller(ctx).Key, nonce)}, nil
	} else if ownClient && len(req.Nonce) > 0 {
		return &api.MembersResponse{Endorsements: s.endorsements.fetchFor(ctx, nonce)}, nil
	}
	res := s.listMembers(status, caller(ctx).Hospital, req)
	res.Time = uint64(time.Now().UnixMilli())
	if id := caller(ctx); ownClient {
		res.Endorsements = s.endorsements.latest().encoded
	} else if id.Node && id.Scoped { // a light node judges its readers' keys by these
		for _, r := range status.Membership.Revoked {
			if status.Membership.Member(r.Key) == nil && status.Membership.Revokes(r.Key, id.Hospital) {
				res.Revoked = append(res.Revoked, r.Key[:])
			}
		}
	}
	return res, nil
}

// listMembers answers a caller of the given hospital.
func (s *statusServer) listMembers(status *paxos.Status, hospital string, req *api.MembersRequest) *api.MembersResponse {
	log := s.lineage.ID()
	res := &api.MembersResponse{
		Node: s.credentials.Name, Log: log[:], Height: uint64(status.Committed.Height),
		Leader: s.leaderName(status), Charter: status.Committed.Charter[:], OutlinesOff: status.Membership.OutlinesOff,
	}
	for i := range status.Membership.Members {
		m := &status.Membership.Members[i]
		if m.ReleasedAt > 0 {
			res.Releases = append(res.Releases, &api.Release{Key: m.Enrolment.Key[:], Height: uint64(m.ReleasedAt)})
		}
		useful := m.Standing != state.Released && (!m.Relayed() || m.Enrolment.Hospital == hospital)
		named := m.Name() == req.Also || m.Name() == res.Node
		if !req.Brief || useful || named || s.forkDetector.Barred(m.Key()) {
			member := s.member(status, m)
			member.NodeInfo = ledger.Marshal(&m.NodeInfo)
			res.Members = append(res.Members, member)
		}
	}
	return res
}

func (s *statusServer) Status(ctx context.Context, _ *api.StatusRequest) (res *api.StatusResponse, err error) {
	err = s.activity.use(ctx, func(ctx context.Context) error {
		status, height, fresh := s.verdict(ctx)
		res = s.describe(status)
		res.Fresh = fresh
		res.Healthy = fresh && healthyAt(status, height)
		if fresh && status.Leads() {
			res.Tolerates = new(uint32(status.Tolerates()))
		}
		if fresh {
			res.SilentReplicas = s.silentReplicas(status.Membership)
		}
		switch {
		case !fresh:
			res.Problems = append(res.Problems, res.Node+" could not reach a quorum in time, so what it says may be out of date")
		case !res.Healthy && len(res.Problems) == 0:
			res.Problems = awaited(status, height)
		}
		res.Problems = append(res.Problems, ownProblems(status)...)
		return context.Cause(ctx)
	})
	status := s.node.Status()
	if s.halted() {
		res = s.describe(status)
		err = nil
		res.Problems, res.Peers, res.Campaign = nil, nil, nil // they are as of the halt
	}
	if err == nil {
		s.addAlarm(res, status.Membership)
	}
	return res, err
}

func healthyAt(status *paxos.Status, height ledger.Height) bool {
	return min(status.Committed.Height, status.HealthyThrough) >= height && !beliesVerdict(status)
}

// beliesVerdict reports whether this node is an acceptor that lacks history, whatever its leader says.
func beliesVerdict(status *paxos.Status) bool {
	self := status.Seat.Node
	return !status.Leads() && status.Peers[self].Alive && status.Charter.Acceptors.Has(status.Seat) && !status.Whole(self)
}

// awaited says why the leader has no verdict on a height, though it has found no fault.
func awaited(status *paxos.Status, height ledger.Height) (problems []string) {
	for i := range status.Membership.Members {
		m := &status.Membership.Members[i]
		p := status.Peers[m.Key()]
		firstHand := status.Leads() || m.Key() == status.Seat.Node
		if synced := p.Synced(m); firstHand && m.HasRole() && p.Alive && synced < height {
			problems = append(problems, fmt.Sprintf(
				"%s is late: it has synced block %d, but not block %d, which was committed for this status; its disk or its link may be slow",
				m.Name(), synced, height))
		}
	}
	switch {
	case len(problems) > 0:
		return problems
	case status.HealthyThrough >= height && beliesVerdict(status):
		return []string{status.Membership.NameOf(status.Seat.Node) + " lacks some history, and the leader has not said so"}
	case status.Leads() || status.Leader == ledger.Seat{}:
		return []string{"the leadership has just changed, and there is no verdict yet"}
	default:
		return []string{fmt.Sprintf("the leader has not yet heard that every member has synced block %d, and only it knows which is late: kestrel status --node %s",
			height, status.Membership.NameOf(status.Leader.Node))}
	}
}

func (s *statusServer) describe(status *paxos.Status) *api.StatusResponse {
	membership := status.Membership
	charter := status.Charter
	head := s.holder.Head()
	usable := func(m *state.Member) bool {
		return m.Spare() && !membership.LacksArchive(m) && !membership.Outdated(m) && !membership.Drained(m.Key())
	}
	res := &api.StatusResponse{
		Node: s.credentials.Name, Problems: slices.Clone(status.Problems), Routine: status.Routine, Leader: s.leaderName(status),
		Acceptors:   names(membership, charter.Acceptors.Nodes()),
		Matchmakers: names(membership, charter.Matchmakers().Nodes()),
		Spares:      names(membership, membership.Keys(usable)),
		Members:     s.members(status),
		Limits:      sharedLimits(membership),
		Removals:    removals(membership),
		OutlinesOff: membership.OutlinesOff, OutlinesAskedBy: membership.OutlinesAskedBy(),
		Protocol: uint32(membership.Protocol), UpgradeAskedBy: membership.UpgradeAskedBy,
		Notes: append(anchorNotes(s.lineage.SinceAnchor(status.Committed.Charter)), witnessNotes(membership)...),
	}
	if scopes := &membership.Scopes; membership.Protocol >= ledger.Protocol7 {
		res.ScopeDays, res.ScopeAskedBy, res.ScopeAskedDays = uint32(scopes.Days()), scopes.AskedBy, uint32(scopes.AskedDays)
	}
	if s.unanswered != nil && !s.gatewayOnly {
		res.Unanswered = names(membership, s.unanswered(time.Second))
	}
	res.DisksFull, res.DisksFullInS = status.Disks.Level >= headroom.Full, uint64(status.Disks.Left.Seconds())
	if s.archive != nil {
		res.Archive = s.archive(status)
	}
	if res.Archive != nil {
		res.Archive.Caveats = append(res.Archive.Caveats, restockingNotes(status)...)
	}
	last := status.Committed
	if head.Height > 0 {
		last = head.Header
		res.Commit = ledger.Marshal(&head.Commit)
	}
	res.NextPosition = uint64(last.End())
	res.Height = uint64(last.Height)
	res.Round = last.Round.String()
	for i := range membership.Members {
		m := &membership.Members[i]
		if p, ok := status.Peers[m.Key()]; ok {
			res.Peers = append(res.Peers, &api.Peer{
				Name: m.Name(), Alive: p.Alive, Committed: uint64(p.Committed),
				HoldsFrom: uint64(p.Holding.From), HoldsThrough: uint64(p.Holding.Through),
				Current: status.Current(m.Key()), Whole: status.Whole(m.Key()), AgeMs: uint64(p.Age.Milliseconds()),
				Stuck: p.Stuck || p.Unfit && m.Key() == status.Seat.Node,
			})
		}
	}
	if campaign := status.Campaign; campaign != (ledger.Round{}) {
		res.Campaign = &api.Campaign{Round: ledger.Marshal(&campaign)}
		for _, seat := range status.Recalled {
			res.Campaign.Recalled = append(res.Campaign.Recalled, &api.Seat{Name: membership.NameOf(seat.Node), Seat: ledger.Marshal(&seat)})
		}
		if len(status.ClaimMore) > 0 {
			res.Problems = append(res.Problems, api.VouchWarning+strings.Join(status.NamesOf(status.ClaimMore), ", "))
		}
	}
	return res
}

func (s *statusServer) silentReplicas(membership *state.Membership) (names []string) {
	heard := s.node.Heard()
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Relayed() && !heard(i) {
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

func (s *statusServer) leaderName(status *paxos.Status) string {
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

func (s *statusServer) members(status *paxos.Status) []*api.Member {
	list := make([]*api.Member, len(status.Membership.Members))
	for i := range list {
		m := &status.Membership.Members[i]
		list[i] = s.member(status, m)
		if m.GatewayOnly {
			_, list[i].Light = s.lightNodes.Load(m.Key())
		}
	}
	return list
}

func (s *statusServer) member(status *paxos.Status, m *state.Member) *api.Member {
	_, voting := status.Charter.Acceptors.SeatOf(m.Key())
	member := &api.Member{
		Name: m.Name(), Hospital: m.Enrolment.Hospital, Site: m.Site, Key: m.Enrolment.Key[:], ClientAddress: m.ClientAddress,
		Acceptor: m.Acceptor, Matchmaker: m.Matchmaker, Replica: m.Replica, Standing: standings[m.Standing],
		GatewayOnly: m.GatewayOnly, Scoped: m.Scoped, Voting: voting,
		Barred:  s.forkDetector.Barred(m.Key()) || status.Membership.IsRevoked(m.Key()),
		Version: m.Version, Protocol: uint32(max(m.Protocol, ledger.FirstProtocol)),
	}
	if d := status.Membership.Drain(m.Key()); d != nil && d.Phase == state.Held {
		member.DrainedUntilMs = d.Until
	} else if d != nil {
		member.AwaitsDrain = d.Phase == state.Waiting
	}
	if m.Successor != (ledger.Key{}) {
		member.Successor = status.Membership.NameOf(m.Successor)
	}
	if heir := status.Membership.HeirOf(m); m.Standing == state.Leaving && heir != nil && heir != m {
		member.Successor = heir.Name()
	}
	return member
}
