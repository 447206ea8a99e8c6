package health

import (
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// Describe turns one node's status into its public form.
func Describe(s *api.StatusResponse) *admin.Status { return OneWord(s).Describe() }

// Describe turns a verdict into its public form, with advice.
func (v *Verdict) Describe() *admin.Status {
	s := v.StatusResponse
	list := func(names []string) []string { return append([]string{}, names...) } // never null in JSON
	status := &admin.Status{
		Node: s.GetNode(), Fresh: s.GetFresh(), Healthy: s.GetHealthy(), Problems: list(s.GetProblems()), Tolerates: -1,
		Leader: s.GetLeader(), Acceptors: list(s.GetAcceptors()), Matchmakers: list(s.GetMatchmakers()), Spares: list(s.GetSpares()),
		Fork: s.GetFork(), Convicted: list(s.GetConvicted()),
		NextPosition: ledger.Position(s.GetNextPosition()), Height: ledger.Height(s.GetHeight()), Round: s.GetRound(),
		Room:           admin.Room{Full: s.GetDisksFull(), SecondsLeft: s.GetDisksFullInS()},
		AwaitsVouch:    list(recalledNames(s.GetCampaign())),
		Notes:          list(s.GetNotes()),
		SilentReplicas: list(s.GetSilentReplicas()),
		Unserved:       list(v.unserved),
		Protocol:       ledger.Protocol(s.GetProtocol()), UpgradeAskedBy: s.GetUpgradeAskedBy(),
		ScopeDays: uint64(s.GetScopeDays()), ScopeAskedBy: s.GetScopeAskedBy(), ScopeAskedDays: uint64(s.GetScopeAskedDays()),
		OutlinesOff: s.GetOutlinesOff(), OutlinesAskedBy: s.GetOutlinesAskedBy(),
	}
	for _, l := range s.GetLimits() {
		status.Limits = append(status.Limits, admin.Limit{Name: l.GetName(), Value: l.Value, AskedBy: l.GetAskedBy()})
	}
	for _, r := range s.GetRemovals() {
		status.Removals = append(status.Removals, admin.Removal{Hospital: r.GetHospital(), AskedBy: r.GetAskedBy()})
	}
	// Heartbeats are gathered now and then, so lags count from the highest of them.
	heartbeats := map[string]*admin.Heartbeat{s.GetNode(): {Alive: true, Current: true}}
	top := uint64(0)
	for _, p := range s.GetPeers() {
		top = max(top, min(p.GetCommitted(), s.GetHeight()))
	}
	for _, p := range s.GetPeers() {
		heartbeats[p.GetName()] = &admin.Heartbeat{
			Alive: p.GetAlive(), Current: p.GetCurrent(), Stuck: p.GetStuck(), Lag: top - min(top, p.GetCommitted()),
			HoldsFrom: p.GetHoldsFrom(), HoldsThrough: p.GetHoldsThrough(), Whole: p.GetWhole(),
		}
	}
	for _, m := range s.GetMembers() {
		status.Members = append(status.Members, admin.Member{
			Name: m.GetName(), Hospital: m.GetHospital(), Address: m.GetClientAddress(), Replica: m.GetReplica(), Barred: m.GetBarred(),
			Site: m.GetSite(), Acceptor: m.GetAcceptor(), Matchmaker: m.GetMatchmaker(), GatewayOnly: m.GetGatewayOnly(),
			Standing:  strings.ToLower(strings.TrimPrefix(m.GetStanding().String(), "STANDING_")),
			Successor: m.GetSuccessor(), Heartbeat: heartbeats[m.GetName()],
			Scoped: m.GetScoped(), Light: m.GetLight(), Version: m.GetVersion(), Protocol: ledger.Protocol(m.GetProtocol()),
			Heard: v.heard(m.GetName()), AwaitsDrain: m.GetAwaitsDrain(), DrainedUntil: drainedUntil(m),
		})
	}
	status.Archive = describeArchive(s.GetArchive())
	if s.Tolerates != nil {
		status.Tolerates = int(s.GetTolerates())
	}
	status.Sites = describeSites(status)
	status.Advice, status.Working = advise(status, v)
	return status
}

func drainedUntil(m *api.Member) time.Time {
	if m.GetDrainedUntilMs() == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(m.GetDrainedUntilMs())).UTC()
}

// heard says who last heard from a member: this client if it has, and otherwise the node whose status this is.
func (v *Verdict) heard(name string) *admin.Heard {
	if at, answered := v.answeredAt[name]; answered {
		return &admin.Heard{AgeSeconds: time.Since(at).Seconds()}
	} else if p := peerNamed(v.StatusResponse, name); p != nil {
		return &admin.Heard{By: v.GetNode(), AgeSeconds: float64(p.GetAgeMs())/1000 + time.Since(v.answeredAt[v.GetNode()]).Seconds()}
	}
	return nil
}

// MakePrintable takes out of a message whatever could steer a terminal.
func MakePrintable(m protoreflect.Message) {
	clean := func(field protoreflect.FieldDescriptor, v protoreflect.Value) protoreflect.Value {
		if field.Message() != nil {
			MakePrintable(v.Message())
		} else if field.Kind() == protoreflect.StringKind {
			return protoreflect.ValueOfString(strings.Map(printable, v.String()))
		}
		return v
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if !field.IsList() {
			m.Set(field, clean(field, v))
			return true
		}
		for i := range v.List().Len() {
			v.List().Set(i, clean(field, v.List().Get(i)))
		}
		return true
	})
}

func printable(r rune) rune {
	if unicode.IsPrint(r) {
		return r
	}
	return ' '
}
