package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/ledger"
)

// A genuine admin request can always be put in a block: the block either obeys it or records a
// refusal, and every node works out which. So a leader has no excuse for leaving one out.

// CheckRequest says why no block at the place may hold the request, if none may. Only a
// forgery is the sender's fault. The other reasons are wrapped in ErrSpent.
func (r *Membership) CheckRequest(request *ledger.AdminRequest, at Place) error {
	if err := r.checkSigner(request, at); err != nil {
		return err
	}
	switch operator := &request.Operator; {
	case r.Disowns(operator.Key, operator.Hospital):
		return fmt.Errorf("%w: operator %s is revoked", ErrSpent, operator.Name)
	case at.Height <= request.Seen, at.Height > request.Last(), request.Seen < r.Actions.floor(operator.Hospital):
		return fmt.Errorf("%w: it is of another time, so make it again", ErrSpent)
	case r.Actions.Outcome(request) != nil:
		return fmt.Errorf("%w: it has been decided", ErrSpent)
	}
	return nil
}

// ErrSpent reports a genuine admin request that a block may not hold.
var ErrSpent = errors.New("the request is void")

// decide obeys a request or refuses it, and records which.
func (r *Membership) decide(change *Change, at Place) error {
	request := change.AdminRequest
	if err := r.CheckRequest(request, at); err != nil {
		return err
	}
	if request.Operator.Role.ExpiredAt(change.Time) {
		return fmt.Errorf("%w: the enrolment of operator %s has expired", ErrSpent, request.Operator.Name)
	}
	action := Action{
		Kind: Request, Height: at.Height, Time: change.Time, Request: request.ID(),
		Operator: request.Operator.Name, Hospital: request.Operator.Hospital, Command: clip(string(request.Command)),
	}
	order := Parse(request.Command)
	trial := *r
	if m := r.Member(order.Key); m != nil {
		action.Node = m.Name()
	}
	trial.Members = slices.Clone(r.Members)
	action.Refusal = trial.obey(order, request, at)
	if !action.Refusal.Refused() {
		action.Refusal = cmp.Or(trial.checkHospitals(r), trial.checkSites(r.placement(at.Charter)))
	}
	if !action.Refusal.Refused() {
		*r = trial
	}
	r.Actions.add(action, r.Protocol)
	return nil
}

// An Order is a command, taken apart. Its verb is empty if the command is malformed.
type Order struct {
	Verb     ledger.Verb
	Old, New []string // the members that are to lose roles, and to gain them; in a replacement they pair up
	Key      ledger.Key
	Leaver   string // whose copies are waived
	Protocol ledger.Protocol
	Days     uint64 // of a scope
	Store    string
	Copies   uint8
	Linker   Linker
	Limit    Limit
	Hospital string
	Removes  bool // that hospital; otherwise it is kept

	OutlinesOff bool

	ArchiveKey ledger.ArchiveKey
	LogKey     uint16 // the number of the one to draw
	Drained    string // the member that is to be drained or undrained
	Seconds    uint64 // of its lease
}

// Parse takes a command apart.
func Parse(command ledger.Command) Order {
	verb, args := command.Split()
	if isOfStores(verb) {
		return parseStoreOrder(verb, args)
	} else if verb == ledger.VerbLinker {
		return parseLinkerOrder(args)
	} else if verb == ledger.VerbLimit {
		return parseLimitOrder(args)
	} else if verb == ledger.VerbHospital {
		return parseHospitalOrder(args)
	} else if verb == ledger.VerbOutlines {
		return parseOutlinesOrder(args)
	} else if isOfSealing(verb) {
		return parseSealingOrder(verb, args)
	} else if isOfDrains(verb) {
		return parseDrainOrder(verb, args)
	}
	order := Order{Verb: verb}
	switch verb {
	case ledger.VerbReplace:
		for _, swap := range args {
			old, newcomer, _ := strings.Cut(swap, "=")
			order.Old = append(order.Old, old)
			order.New = append(order.New, newcomer)
		}
	case ledger.VerbAdd, ledger.VerbCancel:
		order.New = args
	case ledger.VerbRemove:
		order.Old = args
	case ledger.VerbWaive:
		order.Leaver = args[0]
	case ledger.VerbRevoke:
		if order.Key.UnmarshalText([]byte(args[0])) != nil {
			return Order{}
		}
	case ledger.VerbUpgrade:
		number, err := strconv.ParseUint(args[0], 10, 8)
		if err != nil || len(args) > 1 {
			return Order{}
		}
		order.Protocol = ledger.Protocol(number)
	case ledger.VerbScope:
		days, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil || days == 0 || days > MaxScopeDays || len(args) > 1 {
			return Order{}
		}
		order.Days = days
	}
	takesOne := verb == ledger.VerbCancel || verb == ledger.VerbRevoke || verb == ledger.VerbWaive
	if len(args) > 2*ledger.MaxGroupSeats || takesOne && len(args) > 1 {
		return Order{}
	}
	return order
}

// Satisfies reports whether the membership is as the request wants it, so that a command can be repeated.
func (r *Membership) Satisfies(request *ledger.AdminRequest) bool {
	order := Parse(request.Command)
	if r.keepsAsks(order) {
		return r.hasAsked(order, &request.Operator)
	}
	for i, name := range order.Old {
		var successor *Member
		if order.Verb == ledger.VerbReplace {
			successor = r.Named(order.New[i])
		}
		if old := r.Named(name); old == nil || !old.gaveWayTo(successor) || order.Verb == ledger.VerbReplace && successor == nil {
			return false
		}
	}
	switch order.Verb {
	case ledger.VerbAdd, ledger.VerbCancel:
		return !slices.ContainsFunc(order.New, func(name string) bool {
			m := r.Named(name)
			return m == nil || !m.HasRole() || order.Verb == ledger.VerbAdd && !m.Acceptor
		})
	case ledger.VerbRevoke:
		return r.hasRevoked(&request.Operator, order.Key)
	case ledger.VerbWaive:
		m := r.Named(order.Leaver)
		return m != nil && (m.Standing == Released || r.Waived(m) || m.WaivedBy[0] == request.Operator.Hospital)
	case ledger.VerbUpgrade:
		return order.Protocol == r.Protocol || order.Protocol == r.Protocol+1 && r.UpgradeAskedBy == request.Operator.Hospital
	case ledger.VerbScope:
		asked := order.Days == r.Scopes.AskedDays && r.Scopes.AskedBy == request.Operator.Hospital
		return r.Protocol >= ledger.Protocol7 && (order.Days == r.Scopes.Days() || asked)
	default:
		return order.Verb != "" && !cameWith9(order.Verb) && !isOfDrains(order.Verb)
	}
}

// gaveWayTo reports whether the member has lost its roles to the successor, or to no one if that is nil.
func (m *Member) gaveWayTo(successor *Member) bool {
	if successor == nil {
		return m.Standing != Serving && m.Successor == ledger.Key{}
	}
	return m.Standing != Serving && m.Successor == successor.Key()
}

func (r *Membership) obey(order Order, request *ledger.AdminRequest, at Place) Refusal {
	if r.keepsAsks(order) {
		if refusal := checkSigned(order, at); refusal.Refused() {
			return refusal
		}
		return r.ask(order, request, at.Height)
	}
	if isOfDrains(order.Verb) && r.Protocol >= ledger.Protocol9 {
		return r.obeyDrainOrder(order, request, at.Height)
	}
	names := slices.Concat(order.Old, order.New)
	for i, name := range names {
		switch m := r.Named(name); {
		case m == nil:
			return refuse(noSuchMember, name)
		case slices.Contains(names[:i], name):
			return refuse(namedTwice, name)
		case m.Changed > request.Seen && !r.Satisfies(request): // so a late copy does not undo a later decision
			return refuse(overtaken, name)
		}
	}
	if r.Satisfies(request) {
		if order.Verb == ledger.VerbReplace && r.Protocol >= ledger.Protocol7 {
			names = order.Old // it says who is to go, and not that a newcomer must stay
		}
		r.confirm(names, request.Seen, at.Height)
	}
	switch order.Verb {
	case ledger.VerbReplace:
		return r.replace(order, at)
	case ledger.VerbCancel:
		return r.cancel(r.Named(order.New[0]), at)
	case ledger.VerbAdd:
		return r.add(order.New, at)
	case ledger.VerbRemove:
		return r.remove(order.Old, at)
	case ledger.VerbRevoke:
		return r.revoke(order.Key, &request.Operator, at)
	case ledger.VerbWaive:
		return r.waive(order.Leaver, request)
	case ledger.VerbUpgrade:
		return r.upgrade(order.Protocol, request.Operator.Hospital, at.Charter)
	case ledger.VerbScope:
		return r.setScopeDays(order.Days, request.Operator.Hospital, at.Height)
	default:
		return refuse(malformed, "")
	}
}

// confirm takes a request that has nothing to change for a decision on the members that its operator saw, so that it overtakes earlier ones.
// A leaver is left alone, or watching its departure would put that off.
func (r *Membership) confirm(names []string, seen, at ledger.Height) {
	for _, name := range names {
		if m := r.Named(name); !m.IsLeaver() && m.Changed <= seen {
			m.Changed = at
		}
	}
}

// waive records one hospital's word that the log should do without a leaver's copies.
func (r *Membership) waive(name string, request *ledger.AdminRequest) Refusal {
	switch m, refusal := r.Named(name), r.checkWaiver(name, request.Seen); {
	case r.Satisfies(request):
	case refusal.Refused():
		return refusal
	case m.WaivedBy[0] == "":
		m.WaivedBy[0] = request.Operator.Hospital
	default:
		m.WaivedBy[1] = request.Operator.Hospital
	}
	return Refusal{}
}

func (r *Membership) checkWaiver(name string, seen ledger.Height) Refusal {
	switch m := r.Named(name); {
	case m == nil:
		return refuse(noSuchMember, name)
	case !m.IsLeaver():
		return refuse(notLeaving, name)
	case m.Changed > seen: // a waiver is for the departure that its operator saw
		return refuse(overtaken, name)
	}
	return Refusal{}
}

func (r *Membership) replace(order Order, at Place) Refusal {
	for i := range order.Old {
		old, newcomer := r.Named(order.Old[i]), r.Named(order.New[i])
		if old.gaveWayTo(newcomer) {
			continue
		} else if !old.HasRole() {
			return refuse(noRole, old.Name())
		} else if refusal := r.checkNewcomer(newcomer); refusal.Refused() {
			return refusal
		}
		r.handOver(old, newcomer, Leaving, at.Height)
	}
	return Refusal{}
}

func (r *Membership) checkNewcomer(m *Member) Refusal {
	switch {
	case r.condemned(m.Key()):
		return refuse(revoked, m.Name())
	case m.GatewayOnly:
		return refuse(gatewayOnly, m.Name())
	case !m.Enrolment.Seatable:
		return refuse(notSeatable, m.Name())
	case m.HasRole():
		return refuse(hasRole, m.Name())
	case r.Drained(m.Key()):
		return refuse(drained, m.Name())
	case r.LacksArchive(m):
		return refuse(noArchive, m.Name())
	case r.Outdated(m):
		return refuse(outdated, m.Name())
	}
	return Refusal{}
}

func (r *Membership) handOver(from, to *Member, standing Standing, at ledger.Height) {
	r.passOn(from, to)
	*to = Member{NodeInfo: to.NodeInfo, Acceptor: from.Acceptor, Matchmaker: from.Matchmaker, Rank: from.Rank, Changed: at}
	*from = Member{NodeInfo: from.NodeInfo, Standing: standing, Successor: to.Key(), Changed: at, left: r.departing(departure{heir: to.Key()})}
}

// add makes acceptors. They become matchmakers too, unless those are a group apart.
func (r *Membership) add(names []string, at Place) Refusal {
	// A smaller group may have been booked, and checkQuorums could not tell its size from then on.
	if removed := r.Keys(func(m *Member) bool { return m.IsLeaver() && m.gaveWayTo(nil) }); len(removed) > 0 {
		return refuse(shrinking, r.NameOf(removed[0]))
	}
	both := slices.Equal(r.Keys(IsAcceptor), r.Keys(IsMatchmaker))
	for _, name := range names {
		m := r.Named(name)
		if m.Acceptor {
			continue
		} else if refusal := r.checkNewcomer(m); refusal.Refused() {
			return refusal
		}
		if len(r.Acceptors()) == ledger.MaxGroupSeats {
			return refuse(tooMany, name)
		}
		r.passOn(nil, m)
		*m = Member{NodeInfo: m.NodeInfo, Acceptor: true, Matchmaker: both, Rank: r.freeRank(), Changed: at.Height}
	}
	return Refusal{}
}

func (r *Membership) freeRank() (rank uint8) {
	acceptors := r.Acceptors()
	for int(rank) < len(acceptors) && acceptors[rank].Rank == rank {
		rank++
	}
	return rank
}

func (r *Membership) remove(names []string, at Place) Refusal {
	for _, name := range names {
		if m := r.Named(name); m.HasRole() {
			*m = Member{NodeInfo: m.NodeInfo, Standing: Leaving, Changed: at.Height, left: r.departing(departure{acceptor: m.Acceptor, matchmaker: m.Matchmaker})}
		} else if !m.gaveWayTo(nil) {
			return refuse(noRole, name)
		}
	}
	return cmp.Or(r.checkSizes(at.Lineage.Genesis().Policy), r.checkQuorums(at.Charter))
}

// checkSizes refuses groups that are smaller than genesis allows.
func (r *Membership) checkSizes(policy ledger.Policy) Refusal {
	if len(r.Keys(IsAcceptor)) < max(1, int(policy.LeastAcceptors)) || len(r.Keys(IsMatchmaker)) < max(1, int(policy.LeastMatchmakers)) {
		return refuse(tooFew, fmt.Sprint(max(1, policy.LeastAcceptors)))
	}
	return Refusal{}
}

// checkHospitals refuses a change that gives a hospital a majority of a group, unless the group had one seat.
// Allows lets a round seat only a group that was wanted as a whole, so no mixture in between can have one either.
func (r *Membership) checkHospitals(before *Membership) Refusal {
	for _, role := range roles {
		if hospital := r.dominant(role); hospital != "" && hospital != before.dominant(role) && len(before.Keys(role)) > 1 {
			return refuse(majority, hospital)
		}
	}
	return Refusal{}
}

// dominant returns the hospital that has a majority of the members with a role, if one has.
func (r *Membership) dominant(role Role) string {
	nodes := r.Keys(role)
	seats := map[string]int{}
	for _, node := range nodes {
		hospital := r.Member(node).Enrolment.Hospital
		seats[hospital]++
		if seats[hospital] > len(nodes)/2 {
			return hospital
		}
	}
	return ""
}
