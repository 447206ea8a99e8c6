package custody

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// tellEvery is how often a node repeats a suspicion, or what it waits to drop.
	tellEvery = time.Second
	// waitLasts is how long the leader remembers what a node waits to drop.
	waitLasts = 5 * time.Second
	// runsAtOnce bounds the runs in one such report, and the findings of damage that a leader proposes for one store.
	runsAtOnce = 4
	// uploadersKeep is how long the uploaders are left a block that KeepFrom has passed, in a store that is slower than the others.
	uploadersKeep = 15 * time.Second
)

// Config is a node's settings.
type Config struct {
	Self   ledger.Key
	Stores []string // the names that this node has an address for
	Copies int      // as in its settings, or 0. It counts only for the log's first list of stores

	// Volumes is the file system on which this node last found each folder's marker, before it started. See [Looked].
	Volumes map[string]uint64

	// Keys is the log keys on this node's disk. ArchiveKey is the one that the node was issued, or zero.
	Keys       logkey.Ring
	ArchiveKey ledger.Hash
	// MustSeal says that the node stores nothing in the clear, even while the log has no archive key.
	MustSeal bool

	Discard bool // the operator lets entries go that no store has
	// Deletable lets the node rely on a store that any one node's keys can destroy.
	Deletable bool
	// Trusted reports whether it may leave headers to such a store too, where a liar could erase the evidence against itself.
	// Such a folder is also taken to be mounted, by a node that has never found its marker. Trusted may be nil.
	Trusted func(store string) bool
}

// A Machine is one node's part in custody. It keeps nothing over a restart, and is not safe for concurrent use.
type Machine struct {
	node
	stores []*store // those of the settings, and any others that the log lists

	recall  *recall
	keys    *keyring
	expiry  expiry
	trims   []trim // KeepFrom at about each second, oldest first
	waiters []waiter
	tellAt  time.Duration
}

// node is what all the parts of a Machine share: the present step's inputs, and its effects.
type node struct {
	config   Config
	now      time.Duration
	log      Observed
	holding  Holding
	declared Declared

	effects  Effects
	own      []Report // sent to this node itself, and yet to be heard
	lastTask TaskID
	running  map[TaskID]func(Done)
}

type trim struct {
	at       time.Duration
	keepFrom ledger.Height
}

// A waiter is a node that would drop some blocks that are short of copies.
type waiter struct {
	node   ledger.Key
	blocks ranges.Ranges
	at     time.Duration
}

// New returns a machine that lets nothing go until it has been given [Observed].
func New(config Config) *Machine {
	m := &Machine{node: node{config: config, running: map[TaskID]func(Done){}}}
	m.recall = newRecall(&m.node)
	m.keys = &keyring{node: &m.node, ring: config.Keys}
	for _, name := range config.Stores {
		m.stores = append(m.stores, newStore(&m.node, name))
	}
	return m
}

// Step takes one event. The time may have any origin, and never goes back.
func (m *Machine) Step(now time.Duration, event Event) Effects {
	m.now = now
	switch e := event.(type) {
	case Observed:
		m.observe(e)
		m.tick()
	case Holding:
		m.holding = e
	case Declared:
		m.declared = e
	case Looked:
		if s := m.store(e.Store); s != nil {
			s.noteLook(e)
		}
	case Attested:
		if s := m.store(e.Store); s != nil {
			s.attested = e
		}
	case Found:
		if s := m.store(e.Store); s != nil {
			s.noteReading(e)
		}
	case Done:
		if finish := m.running[e.Task]; finish != nil {
			delete(m.running, e.Task)
			finish(e)
		}
	case Heard:
		m.hear(e.From, e.Report)
	}
	for len(m.own) > 0 {
		report := m.own[0]
		m.own = m.own[1:]
		m.hear(m.config.Self, report)
	}
	effects := m.effects
	m.effects = Effects{}
	return effects
}

func (m *Machine) store(name string) *store {
	if i := slices.IndexFunc(m.stores, func(s *store) bool { return s.name == name }); i >= 0 {
		return m.stores[i]
	}
	return nil
}

// listed returns the stores that the log uses, in its order.
func (m *Machine) listed() (stores []*store) {
	for _, record := range m.records() {
		stores = append(stores, m.store(record.Name))
	}
	return stores
}

// records returns what the log says of its stores. Before it has recorded any, a node's own main store stands in.
func (m *Machine) records() []state.Store {
	if m.log.Membership == nil {
		return nil
	}
	records := m.log.Membership.ListedStores()
	if len(records) == 0 && slices.Contains(m.config.Stores, state.MainStore) {
		return []state.Store{{Name: state.MainStore}}
	}
	return records
}

func (m *Machine) observe(log Observed) {
	changed := log.Membership != m.log.Membership || log.Leader != m.log.Leader
	m.log = log
	if n := len(m.trims); n == 0 || m.now >= m.trims[n-1].at+time.Second {
		m.trims = append(m.trims, trim{m.now, log.Membership.KeepFrom})
	}
	for len(m.trims) > 1 && m.now >= m.trims[1].at+uploadersKeep {
		m.trims = m.trims[1:]
	}
	if !changed {
		return
	}
	records := m.records()
	for _, record := range records {
		if m.store(record.Name) == nil {
			m.stores = append(m.stores, newStore(&m.node, record.Name))
		}
	}
	for _, s := range m.stores {
		if i := slices.IndexFunc(records, func(r state.Store) bool { return r.Name == s.name }); i >= 0 {
			s.follow(records[i])
		} else {
			s.unlist()
		}
	}
}

// tick begins and ends all the work that time or the log calls for.
func (m *Machine) tick() {
	listed := m.listed()
	m.expiry.follow(&m.node)
	m.waiters = slices.DeleteFunc(m.waiters, func(w waiter) bool { return m.now > w.at+waitLasts })
	var awaited ranges.Ranges
	for _, w := range m.waiters {
		awaited = awaited.Union(w.blocks)
	}
	for _, s := range listed {
		others := without(listed, s)
		s.vouchers.expire()
		s.worker.expire()
		s.chores.tick(others)
		s.filler.tick(others, m.trims[0].keepFrom, awaited)
	}
	for _, s := range m.stores {
		s.rounds.tick()
	}
	m.recall.tick()
	needed, present := m.wrapsNeeded(listed)
	m.keys.tick(len(present) >= needed)
	owed := m.keys.owedIDs()
	for _, s := range listed {
		s.wraps.tick(m.keys, owed)
	}
	if m.now >= m.tellAt && m.log.Following {
		m.tellAt = m.now + tellEvery
		m.tell(listed)
	}
}

// tell repeats to the acceptors the damage that the log lacks, and to the leader the drops that wait for a store to be filled.
func (m *Machine) tell(listed []*store) {
	membership := m.log.Membership
	for _, s := range listed {
		acceptors := without(s.archivers.Acceptors(), m.config.Self)
		job, runs := Job{Store: s.name, Marker: s.record.Marker}, m.fewOf(s.missing)
		if !membership.ReadsBack() && len(runs) > 0 {
			m.send(Report{Kind: Suspected, Job: job, Blocks: runs}, acceptors...)
		} else if len(runs) > 0 {
			m.send(Report{Kind: SuspectedOld, Job: job, Blocks: runs[:1]}, acceptors...)
		}
	}
	if len(m.holding.Due) > 0 && !membership.ReadsBack() {
		if runs := m.holding.Due.Common(membership.ShortOfCopies()); len(runs) > 0 {
			m.send(Report{Kind: Waiting, Blocks: runs[:min(len(runs), runsAtOnce)]}, m.log.Leader)
		}
	}
}

func (m *Machine) hear(from ledger.Key, r Report) {
	membership := m.log.Membership
	if membership == nil || !m.log.Following || membership.Member(from) == nil || membership.IsRevoked(from) {
		return
	}
	if r.Kind.ofKeys() {
		m.keys.hear(from, r)
		return
	}
	if r.Kind == Waiting && m.leads() {
		m.waiters = slices.DeleteFunc(m.waiters, func(w waiter) bool { return w.node == from })
		m.waiters = append(m.waiters, waiter{from, r.Blocks, m.now})
	}
	s := m.store(r.Job.Store)
	if s == nil || s.record.Marker == (ledger.Hash{}) || r.Job.Marker != s.record.Marker {
		return
	}
	switch {
	case r.Kind == Suspected || r.Kind == SuspectedOld:
		s.chores.suspect(from, r.Blocks)
	case !r.Job.valid(), membership.ReadsBack() && from != m.config.Self:
	case r.Kind == Asked && (from == m.log.Leader || from == m.config.Self):
		s.worker.ask(from, r.Job, without(m.listed(), s))
	case r.Kind == Finished:
		s.vouchers.add(from, r)
		s.filler.hear(from, r)
	case r.Kind == Working || r.Kind == Unable:
		s.filler.hear(from, r)
	}
}

func (n *node) leads() bool { return n.log.Following && n.log.Seated && n.log.Leader == n.config.Self }

// owed returns the trimmed blocks whose entries the stores must have.
func (n *node) owed() ranges.Ranges {
	membership := n.log.Membership
	return membership.Trimmed().Without(below(membership.Custody.ExpiredBelow))
}

// fewOf returns at most runsAtOnce runs of a set. They change with time, so that runs which get nowhere hold up no others.
func (n *node) fewOf(set ranges.Ranges) ranges.Ranges {
	if len(set) <= runsAtOnce {
		return set
	}
	first := int(n.now/(2*tellEvery)) % ((len(set) + runsAtOnce - 1) / runsAtOnce) * runsAtOnce
	return set[first:min(len(set), first+runsAtOnce)]
}

// send has this node hear its own reports as it would another's, at the end of the step.
func (n *node) send(r Report, to ...ledger.Key) {
	if slices.Contains(to, n.config.Self) {
		n.own = append(n.own, r)
	}
	if others := without(to, n.config.Self); len(others) > 0 {
		n.effects.Send = append(n.effects.Send, Envelope{others, r})
	}
}

// start begins a task. Unless it is cancelled, finish is called in the step that takes its Done.
func (n *node) start(task Task, finish func(Done)) TaskID {
	n.lastTask++
	task.ID = n.lastTask
	n.running[task.ID] = finish
	n.effects.Start = append(n.effects.Start, task)
	return task.ID
}

// cancel does nothing to a task that has ended.
func (n *node) cancel(id TaskID) {
	if n.running[id] == nil {
		return
	}
	delete(n.running, id)
	if i := slices.IndexFunc(n.effects.Start, func(t Task) bool { return t.ID == id }); i >= 0 {
		n.effects.Start = slices.Delete(n.effects.Start, i, i+1)
	} else {
		n.effects.Cancel = append(n.effects.Cancel, id)
	}
}

// below returns the blocks under a height.
func below(h ledger.Height) ranges.Range { return ranges.Range{Low: 1, High: max(h, 1) - 1} }

func setOf(run ranges.Range) ranges.Ranges { return ranges.Ranges{}.With(run) }

// without returns a new list that lacks an item.
func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(other T) bool { return other == item })
}
