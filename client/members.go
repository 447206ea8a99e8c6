package client

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// No one node can steer a client. The client learns
//
//   - who the acceptors are from the latest charter that it has verified;
//   - where a node is from node info that the node itself has signed, or from genesis;
//   - that a node in use is leaving only from that node;
//   - that a node with no seat is a member only from the lists of acceptors: one of the client's hospital, or two hospitals'; and
//   - that a node is revoked, convicted or gone only from the lists of two hospitals.
//
// Beyond that a list of members can only add candidates, which rank below the acceptors.

const (
	maxNodes      = 1024
	maxNewNodes   = 128 // from one list, acceptors aside
	maxLists      = 8
	maxBarredKeys = 1 << 14 // of which one hospital may bring in an eighth
)

// A list is one node's word on the members.
type list struct {
	from enrol.Identity
	*api.MembersResponse
	askedAt time.Time // zero if it came unasked
}

// hearsay is what lists have said of a node.
type hearsay struct {
	roles   *api.Member     // the word that stands on its roles and standing, or nil
	ownWord uint64          // the height of its own last list
	light   bool            // by its own word
	goneBy  map[string]bool // the hospitals whose last lists have it released, or lack it

	releases api.Releases // in its own last list

	listedBy map[ledger.Key]bool // for each other node that has given a list: whether the last has it as a member
}

// wants reports whether the client might use a node. Another hospital's replica is used only if it is named, or is seated.
func (d *directory) wants(info *ledger.NodeInfo) bool {
	e := &info.Enrolment
	c := d.client
	return info.ClientAddress != "" && (e.Name == c.options.Node || e.Hospital == c.credentials.Hospital ||
		d.seats(e.Key) || e.Seatable && !info.Replica && !info.GatewayOnly)
}

// seats reports whether the charter has the node as an acceptor or a matchmaker.
func (d *directory) seats(key ledger.Key) bool {
	return d.votes(key) || d.charter != nil && slices.Contains(d.charter.Matchmakers().Nodes(), key)
}

func (d *directory) votes(key ledger.Key) bool {
	return d.charter != nil && slices.ContainsFunc(d.charter.Acceptors, func(s ledger.Seat) bool { return s.Node == key })
}

// add puts in a node, in the place of any earlier word of its own.
func (d *directory) add(info ledger.NodeInfo) {
	n := d.newNode(info, info.ClientAddress)
	if old := d.nodes[info.Enrolment.Key]; old != nil {
		n.endorsedAt = old.endorsedAt
		if old.address == n.address { // so calls in progress need not move
			n.link = old.link
			n.order = old.order
			n.hearsay = old.hearsay
			n.idleAt = old.idleAt
			n.roundTrip = old.roundTrip
			n.heard.Store(old.heard.Load())
		}
		old.view.Store(nil)
	}
	d.nodes[info.Enrolment.Key] = n
}

// seat takes the acceptors from a verified charter, unless a later one is known.
func (d *directory) seat(charter *ledger.Charter) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if charter == nil || d.charter != nil && !d.charter.Round.Less(charter.Round) {
		return
	}
	d.charter = charter
	d.seatNames = map[string]bool{}
	d.seatHospitals = map[ledger.Key]string{}
	hospitals := map[string]bool{}
	enrolments := slices.Clone(charter.Enrolments)
	for _, f := range d.client.Genesis().Founders {
		enrolments = append(enrolments, f.Enrolment)
	}
	for i := range enrolments {
		if e := &enrolments[i]; d.votes(e.Key) {
			hospitals[e.Hospital] = true
			d.seatNames[e.Name] = true
			d.seatHospitals[e.Key] = e.Hospital
		}
	}
	d.enough = min(2, len(hospitals))
	d.review()
}

func (d *directory) latestCharter() *ledger.Charter {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.charter
}

// enoughHospitals returns how many must agree: two, unless the whole cluster is one hospital's.
func (d *directory) enoughHospitals() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.enough
}

// acceptors counts those that the charter seats and that are not barred, whether or not the client knows where they are.
func (d *directory) acceptors() (count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.charter == nil {
		return 0
	}
	for _, seat := range d.charter.Acceptors {
		if len(d.barred[seat.Node]) < d.enough {
			count++
		}
	}
	return count
}

// informed reports whether enough hospitals have given lists.
func (d *directory) informed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.lists) > 0 && (d.enough == 1 || slices.ContainsFunc(d.lists, func(l list) bool { return l.from.Hospital != d.lists[0].from.Hospital }))
}

func (d *directory) isBarred(key ledger.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.barred[key]) >= d.enough
}

// releasedBy reports whether an acceptor, or a node of the client's hospital, says that a leaver was released by the block at a height.
func (d *directory) releasedBy(leaver ledger.Key, h ledger.Height) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, n := range d.nodes {
		if n.releases.By(leaver, h) && n.member.Load() && (d.votes(key) || n.info.Enrolment.Hospital == d.client.credentials.Hospital) {
			return true
		}
	}
	return false
}

// adopt takes what it may from a list. It reports whether the list newly bars a node in use, or drops one of the client's hospital.
func (d *directory) adopt(l list) (accuses bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	listed := map[ledger.Key]*api.Member{}
	added := 0
	for _, m := range l.GetMembers() {
		if len(m.GetKey()) != len(ledger.Key{}) {
			continue
		}
		key := ledger.Key(m.GetKey())
		listed[key] = m
		needed := d.seats(key) || d.nodes[key] != nil || m.GetName() == d.client.options.Node
		usable := !released(m) && !m.GetBarred()
		fits := added < maxNewNodes && len(d.nodes) < maxNodes
		if (needed || usable && fits) && d.learn(key, m) {
			added++
		}
	}
	// Old keys are thrown out with their machines, so only acceptors and the hospital's own nodes may speak against another.
	// A gateway-only node's list is its upstream's, who would otherwise speak for two hospitals.
	sender := d.nodes[l.from.Key]
	followsLog := sender != nil && sender.member.Load() && !sender.info.GatewayOnly
	witness := d.votes(l.from.Key) || l.from.Hospital == d.client.credentials.Hospital && followsLog
	if sender != nil {
		sender.releases = api.ReleasesIn(l.MembersResponse)
	}
	d.readClock(l.from.Key, l.GetTime(), l.askedAt)
	for key, n := range d.nodes {
		wasListed := n.listedBy[l.from.Key]
		d.hear(n, l, listed[key], witness)
		if m := listed[key]; m != nil && !released(m) && !m.GetBarred() && d.endorsers(key)[l.from.Key] != "" {
			n.endorse(l.askedAt)
		}
		dropped := wasListed && !n.listedBy[l.from.Key]
		accuses = accuses || dropped && witness && n.info.Enrolment.Hospital == d.client.credentials.Hospital
	}
	if witness && d.hearBarred(l.from.Hospital, listed) {
		accuses = true
	}
	d.review()
	d.lists = slices.DeleteFunc(d.lists, func(o list) bool { return o.from.Key == l.from.Key })
	d.lists = append(d.lists[max(0, len(d.lists)+1-maxLists):], l)
	return accuses
}

// learn adds a member's node info, if it is wanted, later than any known, and authentic.
func (d *directory) learn(key ledger.Key, m *api.Member) bool {
	var info ledger.NodeInfo
	if ledger.Unmarshal(m.GetNodeInfo(), &info) != nil || info.Enrolment.Key != key || d.nodes[key] == nil && !d.wants(&info) {
		return false
	}
	old := d.nodes[key]
	if old != nil && (info.Serial <= old.info.Serial || info.Same(old.info)) || !d.authentic(&info) {
		return false
	}
	d.add(info)
	return true
}

// authentic reports whether node info is signed by its node, or is what genesis says. A founder that has never
// moved has signed none, and must be learned again if it is released, forgotten, and then given roles again.
func (d *directory) authentic(info *ledger.NodeInfo) bool {
	return slices.ContainsFunc(d.client.Genesis().Founders, func(f ledger.Founder) bool { return f.NodeInfo() == *info }) ||
		d.client.verifier.lineage.CheckNodeInfo(info) == nil
}

// hear takes a list's word on one node. The member is nil if the list lacks it.
func (d *directory) hear(n *node, l list, m *api.Member, witness bool) {
	key := n.info.Enrolment.Key
	switch inUse := d.votes(key) || n.heard.Load(); {
	case m == nil:
	case l.from.Key == key:
		n.roles = m
		n.ownWord, n.light = l.GetHeight(), m.GetLight()
		n.heard.Store(true)
	case !inUse,
		// A replacement may have been cancelled, or a drain ended. This can only make the node better to use.
		m.GetStanding() == api.Standing_STANDING_SERVING && !drained(m) && (hasRole(m) || !d.votes(key)) && l.GetHeight() > n.ownWord:
		n.roles = m
	}
	if l.from.Key == key {
		return // no node's word counts towards its own standing
	}
	if d.nodes[l.from.Key] != nil {
		if n.listedBy == nil {
			n.listedBy = map[ledger.Key]bool{}
		}
		n.listedBy[l.from.Key] = m != nil && !released(m)
	}
	if !witness {
		return
	}
	delete(n.goneBy, l.from.Hospital)
	if m == nil || released(m) {
		if n.goneBy == nil {
			n.goneBy = map[string]bool{}
		}
		n.goneBy[l.from.Hospital] = true
	}
}

func (d *directory) hearBarred(hospital string, listed map[ledger.Key]*api.Member) (accuses bool) {
	brought := 0
	for _, by := range d.barred {
		if len(by) == 1 && by[hospital] {
			brought++
		}
	}
	for key, m := range listed {
		if !m.GetBarred() || d.barred[key][hospital] {
			continue
		}
		if d.barred[key] == nil {
			brought++
			const maxBrought = maxBarredKeys / 8 // by one list, so that no node fills the table
			if d.nodes[key] == nil && (brought > maxBrought || len(d.barred) >= maxBarredKeys) {
				continue
			}
			d.barred[key] = map[string]bool{}
		}
		d.barred[key][hospital] = true
		accuses = accuses || d.nodes[key] != nil && len(d.barred[key]) < d.enough
	}
	return accuses
}

// review works out each node's view again, and forgets the nodes that are gone.
func (d *directory) review() {
	maps.DeleteFunc(d.nodes, func(key ledger.Key, n *node) bool {
		e := &n.info.Enrolment
		voting := d.votes(key)
		was := n.view.Load()
		if len(n.goneBy) >= d.enough && !voting && e.Name != d.client.options.Node || !d.wants(&n.info) {
			n.view.Store(nil)
			n.member.Store(false)
			return true
		}
		d.reviewStanding(n)
		n.unendorsable.Store(e.Hospital == d.client.credentials.Hospital && len(d.endorsers(key)) == 0)
		if len(d.lists) > 0 && !was.GetVoting() && voting && d.rank(n) != rankOwn {
			n.idleAt = time.Now()
		}
		if n.roles == nil || voting && !was.GetVoting() && !n.heard.Load() {
			n.roles = &api.Member{Acceptor: voting, Standing: api.Standing_STANDING_SERVING}
		}
		n.view.Store(&api.Member{
			Name: e.Name, Hospital: e.Hospital, Key: e.Key[:], ClientAddress: n.address, Replica: n.info.Replica, GatewayOnly: n.info.GatewayOnly,
			Acceptor: n.roles.GetAcceptor() || voting && !was.GetVoting(), Matchmaker: n.roles.GetMatchmaker(), Standing: n.roles.GetStanding(),
			DrainedUntilMs: n.roles.GetDrainedUntilMs(), Light: n.light, Voting: voting, Barred: len(d.barred[key]) >= d.enough,
		})
		return false
	})
	maps.DeleteFunc(d.aliases, func(_ string, n *node) bool { return d.nodes[n.info.Enrolment.Key].barredOrGone() })
	for _, alias := range d.aliases {
		n := d.nodes[alias.info.Enrolment.Key]
		alias.member.Store(n.member.Load())
		alias.unendorsable.Store(n.unendorsable.Load())
	}
}

// reviewStanding works out whether a node is a member. Only the lists of those that are acceptors now count.
func (d *directory) reviewStanding(n *node) {
	maps.DeleteFunc(n.listedBy, func(key ledger.Key, _ bool) bool { return d.nodes[key] == nil })
	listing := map[string]bool{}
	denied := false
	for key, listed := range n.listedBy {
		switch {
		case !d.votes(key):
		case listed:
			listing[d.nodes[key].info.Enrolment.Hospital] = true
		default:
			denied = true
		}
	}
	key := n.info.Enrolment.Key
	member := d.votes(key) || len(listing) >= d.enough || listing[d.client.credentials.Hospital]
	n.member.Store(member && len(d.barred[key]) < d.enough)
	n.disowned.Store(!member && denied)
}

// acceptorHospitals counts the hospitals that the acceptors among the given nodes belong to.
func (d *directory) acceptorHospitals(nodes []*enrol.Identity) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	hospitals := map[string]bool{}
	for _, id := range nodes {
		if d.votes(id.Key) {
			hospitals[id.Hospital] = true
		}
	}
	return len(hospitals)
}

// mostAcceptors reports whether the given nodes include a majority of the charter's acceptors.
func (d *directory) mostAcceptors(nodes []*enrol.Identity) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	among := 0
	for _, seat := range d.charter.Acceptors {
		if slices.ContainsFunc(nodes, func(id *enrol.Identity) bool { return id.Key == seat.Node }) {
			among++
		}
	}
	return among > len(d.charter.Acceptors)/2
}

// areAcceptors reports whether the names are those of all the charter's acceptors, and no others.
func (d *directory) areAcceptors(names []string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(maps.Keys(d.seatNames)))
}

func (n *node) barredOrGone() bool { return n == nil || n.view.Load().GetBarred() }

// noteAlias lets a node be used at an address that it does not give, as from behind a firewall, as a last resort.
func (d *directory) noteAlias(address string, key ledger.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := d.nodes[key]; !n.barredOrGone() && n.address != address && d.aliases[address] == nil && slices.Contains(d.seeds, address) {
		d.aliases[address] = d.newNode(n.info, address)
		d.aliases[address].endorsedAt = n.endorsedAt
		d.aliases[address].member.Store(n.member.Load())
	}
}

// enrolled calls visit, until that returns false, for each member in the latest lists whose enrolment holds.
func (d *directory) enrolled(wanted func(*api.Member) bool, visit func(*ledger.NodeInfo) bool) {
	d.mu.Lock()
	lists := slices.Clone(d.lists)
	d.mu.Unlock()
	seen := map[ledger.Key]bool{}
	for _, l := range slices.Backward(lists) {
		for _, m := range l.GetMembers() {
			var info ledger.NodeInfo
			if !wanted(m) || ledger.Unmarshal(m.GetNodeInfo(), &info) != nil || seen[info.Enrolment.Key] || info.Enrolment.Name != m.GetName() {
				continue
			}
			if d.client.verifier.lineage.CheckNode(&info.Enrolment) == nil {
				seen[info.Enrolment.Key] = true
				if !visit(&info) {
					return
				}
			}
		}
	}
}

// member returns the key of the named member and an address that it may have, or nil.
func (d *directory) member(name string) (member *api.Member) {
	d.enrolled(func(m *api.Member) bool { return m.GetName() == name }, func(info *ledger.NodeInfo) bool {
		member = &api.Member{Name: name, Key: info.Enrolment.Key[:], ClientAddress: info.ClientAddress}
		return false
	})
	return member
}

// Enrolments returns the root key's word on each member that nodes have lately listed.
// Only an operator's client asks for them all.
func (c *core) Enrolments() (enrolments []ledger.Enrolment) {
	c.nodes.enrolled(func(*api.Member) bool { return true }, func(info *ledger.NodeInfo) bool {
		enrolments = append(enrolments, info.Enrolment)
		return true
	})
	return enrolments
}

func memberNamed(members []*api.Member, name string) *api.Member {
	for _, m := range members {
		if m.GetName() == name {
			return m
		}
	}
	return nil
}
