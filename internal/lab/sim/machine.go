package sim

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	checkpointBytes = 1000 // small, so that snapshot installs are common
	backfillEvery   = 40 * time.Millisecond
)

// A Machine is a node's disk, and its process while it has one.
type Machine struct {
	Name     string
	w        *World
	key      ed25519.PrivateKey
	nodeInfo state.NodeInfo
	disk     *disk
	copied   bool                // it knows that its files are copies
	packs    map[ledger.Hash]int // durable, each since that many writes were

	core         *paxos.Core // nil while it is off
	lineage      *ledger.Lineage
	incarnations []ledger.Incarnation
	booting      bool // its first write is not yet durable
	resumeAt     time.Duration
	tickAt       time.Duration
	skew         time.Duration // of its clock
	hungFrom     time.Duration // its disk finishes no sync from then
	hungUntil    time.Duration
	gateway      *gateway   // of its process
	custodian    *custodian // likewise; nil if the world has no stores

	withUptime func(time.Time, time.Duration) time.Time // if set, it gives the clock a monotonic reading

	behind       bool          // it says that it is seconds behind in fetching
	reach        time.Duration // how far it says that it is from a majority; 0 is unknown
	dispensable  ledger.Height // what it has verified in an archive, which is not simulated
	crashAtWrite int           // if above 0, counts down the writes until it loses power
	destroyed    bool
	refuses      bool // connections while it is off, as a machine does whose process has ended
	elsewhere    bool // it lives on in the other world of a fork

	// Only a liar has these.
	keepsSeat bool                 // across a restart
	hide      func([]chain.Commit) // takes its commits, in place of the checker
}

// Key returns the node's identity.
func (m *Machine) Key() ledger.Key { return m.nodeInfo.Enrolment.Key }

// Status returns the node's view, or nil if it is off.
func (m *Machine) Status() *paxos.Status {
	if m.core == nil {
		return nil
	}
	return m.core.Status()
}

func (m *Machine) clock() time.Time {
	wall := time.Unix(1e9, 0).Add(m.w.now + m.skew)
	if m.withUptime != nil {
		return m.withUptime(wall, m.w.now)
	}
	return wall
}

// Start starts the process, if it is off.
func (m *Machine) Start() {
	w := m.w
	if m.core != nil || m.destroyed {
		return
	}
	w.note("start", m)
	found := m.disk.open()
	if w.Bug == GuessOldSeats && found.HardState == nil && len(m.incarnations) > 0 {
		found.HardState = safety.NewHardState(m.incarnations[len(m.incarnations)-1])
	}
	if w.Bug != KeepSeat && !m.keepsSeat || len(m.incarnations) == 0 {
		m.incarnations = append(m.incarnations, ledger.Incarnation(w.rng.Uint64()))
	}
	m.lineage = ledger.NewLineage(w.genesis)
	core := paxos.New(paxos.Config{
		Lineage: m.lineage, Key: m.key, NodeInfo: m.nodeInfo, Incarnation: m.incarnations[len(m.incarnations)-1],
		CheckpointBytes: checkpointBytes, InlineBytes: w.InlineBytes, ReplaceAfter: w.ReplaceAfter, Copied: m.copied,
	}, found, m.clock())
	for _, other := range w.machines {
		core.Introduce(other.Key())
	}
	m.core, m.booting, m.resumeAt, m.tickAt = core, true, 0, 0
	m.gateway = newGateway()
	m.beginCustody()
	first := core.Effects()
	w.observe(m, first.Commits)
	m.write(first.Write, func() {
		m.booting = false
		m.act(func() {})
		m.backfill(core)
	})
}

// PowerOff ends the process. The disk keeps some prefix of what was not synced.
func (m *Machine) PowerOff() {
	if m.core != nil {
		m.w.note("power off", m)
		m.w.endedAt[m.Status().Seat] = m.w.now
		m.core, m.crashAtWrite, m.refuses = nil, 0, len(m.disk.durable)%2 == 0
		m.persist(m.w.rng.IntN(len(m.disk.unsynced) + 1))
		m.disk = newDisk(m.disk.durable)
	}
}

// Backup returns a point that Restore can take the disk back to.
func (m *Machine) Backup() int { return len(m.disk.durable) }

// Restore switches the machine off and takes its disk back to a backup. At 0 it is empty.
func (m *Machine) Restore(backup int) {
	m.PowerOff()
	m.disk = newDisk(slices.Clone(m.disk.durable[:backup]))
	maps.DeleteFunc(m.packs, func(_ ledger.Hash, since int) bool { return since >= backup })
	if backup == 0 {
		m.w.note("erase", m)
	} else {
		m.w.note("roll back", m)
		m.w.oldDisks[m.Key()] = true
	}
	m.w.checkDurability()
}

// Destroy erases the machine and never starts it again.
func (m *Machine) Destroy() {
	m.Restore(0)
	m.destroyed = true
}

// Pause freezes the process. Its messages wait for it.
func (m *Machine) Pause(d time.Duration) {
	m.w.note("pause", m)
	m.resumeAt = m.w.now + d
}

// Hang has the disk finish no sync for a while.
func (m *Machine) Hang(d time.Duration) {
	m.w.note("hang", m)
	m.hungFrom = m.w.now
	m.hungUntil = m.w.now + d
}

// syncTime is how long a hung disk has kept its process waiting.
func (m *Machine) syncTime() time.Duration {
	if m.w.now >= m.hungUntil || len(m.disk.unsynced) == 0 {
		return 0
	}
	return m.w.now - m.hungFrom
}

// NoteEnded tells the process, truly or not, that another has ended.
func (m *Machine) NoteEnded(other *Machine) { m.act(func() { m.core.NoteEnded(other.Key()) }) }

func (m *Machine) step(from *Machine, message paxos.Message) {
	m.act(func() {
		err := m.core.Step(from.Key(), message)
		excused := errors.Is(err, paxos.ErrClock) && (m.w.wrongClocks || (from.skew-m.skew).Abs() > 24*time.Hour)
		if err != nil && !excused {
			m.w.fail("%s refused a message of honest %s: %v", m.Name, from.Name, err)
		}
	})
}

// act gives the process a turn, as package node does, and carries out the effects.
func (m *Machine) act(f func()) {
	w, core := m.w, m.core
	if core == nil || m.booting {
		return
	}
	if w.now < m.resumeAt {
		m.later(m.resumeAt-w.now, func() { m.act(f) })
		return
	}
	holding := m.holding()
	if w.Bug == OverstateHolding {
		holding.From = 1
	}
	core.Observe(holding, 0)
	core.ObserveSync(m.syncTime())
	m.custodian.inform(core)
	core.Tick(m.clock())
	f()
	if core.Resumed() && !m.keepsSeat && len(w.liars) == 0 && w.Bug == "" {
		w.fail("%s takes its seat for another process's", m.Name)
	}
	effects := core.Effects()
	w.signed(m, &effects)
	w.reported(m, effects.Proofs)
	w.observe(m, effects.Commits)
	m.answerStreams(&effects)
	if w.Bug == ForgetHardState {
		effects.Write = slices.DeleteFunc(effects.Write, func(write chain.Write) bool { return write.HardState != nil })
	}
	if w.Bug == SendBeforeSync {
		m.sendPledges(effects.AfterSync)
		effects.AfterSync = nil
	}
	if len(effects.Write)+len(effects.AfterSync) > 0 {
		m.write(effects.Write, func() { m.sendPledges(effects.AfterSync) })
	}
	m.storePacks(&effects)
	for _, serve := range effects.Serve {
		effects.Send = append(effects.Send, serve.Complete(m.disk.read))
	}
	m.sendAll(effects.Send)
	if m.crashAtWrite > 0 {
		m.crashAtWrite -= len(effects.Write)
		if m.crashAtWrite <= 0 {
			m.PowerOff()
		}
	}
	if at := w.now + max(core.Deadline(), time.Microsecond); m.tickAt <= w.now || at < m.tickAt {
		m.tickAt = at
		m.later(at-w.now, func() {
			if m.tickAt == at {
				m.act(func() {})
			}
		})
	}
}

func (m *Machine) sendAll(envelopes []paxos.Envelope) {
	for _, e := range envelopes {
		m.w.send(m, e)
	}
}

func (m *Machine) sendPledges(pledges []paxos.Pledge) {
	for _, pledge := range pledges {
		m.w.send(m, pledge.Sign())
	}
}

// later runs f after d, if this incarnation lasts that long.
func (m *Machine) later(d time.Duration, f func()) {
	core := m.core
	m.w.after(d, func() {
		if m.core == core && core != nil {
			f()
		}
	})
}

// write hands writes to the disk, which syncs in order and in its own time.
func (m *Machine) write(writes []chain.Write, synced func()) {
	d := m.disk
	for _, write := range writes {
		d.unsynced = append(d.unsynced, write)
		d.show(write)
	}
	through := len(d.durable) + len(d.unsynced)
	d.idleAt = max(d.idleAt, m.hungUntil, m.w.now+m.w.lag(m.w.weather.syncTime))
	m.later(d.idleAt-m.w.now, func() {
		m.persist(through - len(d.durable))
		synced()
	})
}

func (m *Machine) persist(writes int) {
	for _, write := range m.disk.unsynced[:writes] {
		if write.Block != nil {
			m.w.synced(m, write.Block.Hash())
			for i := range write.Block.Packs {
				if l := &write.Block.Packs[i]; l.Body != nil {
					m.keepPack(l.ID())
				}
			}
		}
		m.disk.keep(write)
	}
	m.disk.unsynced = m.disk.unsynced[writes:]
}

// backfill stands in for package history: it copies a few missing blocks and packs from machines in reach.
func (m *Machine) backfill(core *paxos.Core) {
	w := m.w
	m.later(backfillEvery, func() { m.backfill(core) })
	self := core.Status().Membership.Member(m.Key())
	if self == nil || !self.HasRole() || w.now < m.resumeAt {
		return
	}
	for height, n := m.holding().Through+1, 0; height <= m.disk.top && n < fetchBlocks && w.Bug != ClaimOutlines; height, n = height+1, n+1 {
		m.fetchBodies(m.disk.committed[height])
	}
	height := m.disk.from - 1
	for n := 0; n < 16 && height > 0 && int(height) <= len(w.log); n, height = n+1, height-1 {
		block := w.log[height-1]
		if w.Bug == BelieveCertificates && w.ghost != nil && w.ghost.Height == height {
			block = w.ghost
		}
		hash := block.Hash()
		if !slices.ContainsFunc(w.machines, func(from *Machine) bool {
			return from.core != nil && !w.cut[[2]*Machine{from, m}] && from.disk.blocks[hash] != nil
		}) || !m.fetchBodies(block) {
			return
		}
		m.write([]chain.Write{{Block: block}, {Commit: &ledger.Span{Blocks: []*ledger.Block{block}}}}, func() {})
	}
}
