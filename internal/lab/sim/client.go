package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	maxInFlight = 8
	resendAfter = 200 * time.Millisecond
)

// A writer stands in for a client and its gateway: it sends through one
// machine, learns from that machine's commits, and moves on when they stop.
type writer struct {
	w           *World
	id          state.Writer
	gateway     *Machine
	sent, acked uint64
	movedAt     time.Duration
}

func (w *World) newWriter() *writer {
	wr := &writer{w: w, id: state.Writer{Origin: "mercy", ID: fmt.Sprintf("w%d", len(w.writers))}}
	w.writers = append(w.writers, wr)
	wr.resend()
	return wr
}

func (wr *writer) append(n uint64) {
	if wr.sent == wr.acked {
		wr.movedAt = wr.w.now
	}
	wr.sent += n
	wr.submit(wr.sent - n + 1)
}

func (wr *writer) resend() {
	w := wr.w
	w.after(resendAfter/4, wr.resend)
	if wr.gateway == nil || wr.acked < wr.sent && w.now >= wr.movedAt+resendAfter {
		// Now and then it tries a spare, or a node that has left.
		choice := w.Members()
		if w.chance(0.1) {
			choice = w.machines
		}
		wr.gateway, wr.movedAt = choice[w.rng.IntN(len(choice))], w.now
		wr.submit(wr.acked + 1)
		// The log may hold all the entries already. A barrier brings the gateway a commit all the same.
		m := wr.gateway
		m.act(func() { m.toLeader(&paxos.Barrier{Barrier: state.Barrier{Gateway: m.Status().Seat}}) })
	}
}

func (wr *writer) submit(first uint64) {
	appends := state.Appends{Writer: wr.id, First: first}
	for sequence := first; sequence <= wr.sent; sequence++ {
		entry := &ledger.Entry{Origin: wr.id.Origin, Writer: wr.id.ID, Sequence: sequence, Payload: []byte(wr.w.payload)}
		appends.Entries = append(appends.Entries, ledger.Marshal(entry))
	}
	m := wr.gateway
	m.act(func() {
		m.core.Wake()
		seat := m.Status().Seat
		m.batches++
		route := m.core.Route()
		m.w.send(m, paxos.Envelope{To: route.Direct, Message: &paxos.Submit{
			Detours: route.Detours,
			ID:      paxos.BatchID{Gateway: seat, Number: m.batches},
			Batch:   state.Batch{Appends: []state.Appends{appends}},
		}})
	})
}

func (m *Machine) toLeader(message paxos.Message) {
	m.w.send(m, paxos.Envelope{To: []ledger.Key{m.core.Leader().Node}, Message: message})
}

// observe takes any commit at the gateway as news of the log up to it.
func (wr *writer) observe(m *Machine, commit paxos.Commit) {
	if m == wr.gateway && int(commit.Certificate.Tip.Height) == len(wr.w.log) && wr.w.next[wr.id.ID] > wr.acked {
		wr.acked, wr.movedAt = wr.w.next[wr.id.ID], wr.w.now
	}
}

// Append appends one entry, and reports whether it was acknowledged within the limit.
func (w *World) Append(limit time.Duration) bool {
	if len(w.writers) == 0 {
		w.newWriter()
	}
	wr := w.writers[0]
	wr.append(1)
	return w.Await(limit, func() bool { return wr.acked == wr.sent })
}

// request sends an operator's change through a live member.
func (w *World) request(change state.Change) {
	live := slices.DeleteFunc(w.Members(), func(m *Machine) bool { return m.core == nil })
	if len(live) > 0 {
		change.AdminRequest = w.adminRequest(&change)
		m := live[w.rng.IntN(len(live))]
		m.act(func() { m.toLeader(&paxos.Request{Change: change}) })
	}
}

func (w *World) adminRequest(change *state.Change) *ledger.AdminRequest {
	var names state.Membership // a newcomer may not be in the log's yet
	for _, m := range w.machines {
		names.Members = append(names.Members, state.Member{NodeInfo: m.nodeInfo})
	}
	return ledger.AdminRequest{Operator: w.operatorEnrolment(), Unseen: w.membership.Actions.Next()}.Sign(w.lineage.ID(), names.Command(change), w.operator)
}

func (w *World) operatorEnrolment() ledger.Enrolment {
	return ledger.Enrolment{Role: ledger.RoleOperator, Name: "operator", Key: ledger.KeyOf(w.operator)}.Sign(w.root)
}

// Replace asks, and for a while keeps asking, for each machine to be replaced by a new one.
func (w *World) Replace(old ...*Machine) (heirs []*Machine) {
	change := state.Change{Kind: state.Replace}
	for _, m := range old {
		heir := w.AddSpare()
		w.note("replace", m)
		heirs, change.Swaps = append(heirs, heir), append(change.Swaps, state.Swap{Old: m.Key(), New: heir.Key()})
	}
	var ask func(times int)
	ask = func(times int) {
		if times > 0 && !w.membership.Made(change.Swaps[0]) {
			w.request(change)
			w.after(resendAfter, func() { ask(times - 1) })
		}
	}
	ask(10)
	return heirs
}

// Released reports whether the log has released the machine.
func (w *World) Released(m *Machine) bool {
	member := w.membership.Member(m.Key())
	return member != nil && member.Standing == state.Released
}

// Vouch vouches for the given machines' disks to every candidate that waits on them.
func (w *World) Vouch(sound ...*Machine) {
	operator := w.operatorEnrolment()
	for _, m := range w.machines {
		m.act(func() {
			status := m.Status()
			for _, seat := range status.Recalled {
				if slices.Contains(sound, w.byKey[seat.Node]) {
					vouch := ledger.Vouch{Operator: operator, Seat: seat, Round: status.Campaign}
					if m.core.Vouch(vouch.Sign(w.lineage.ID(), w.operator)) == nil {
						w.note("vouch", w.byKey[seat.Node])
					}
				}
			}
		})
	}
}
