package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	maxInFlight   = 8
	resendAfter   = 200 * time.Millisecond
	oneEntryBytes = 60
)

// A writer stands in for a client that signs its own packs: it sends them to one
// home, learns from that machine's commits, and moves on when they stop.
type writer struct {
	w           *World
	id          string
	key         ed25519.PrivateKey
	header      ledger.PackHeader // of its last pack
	gateway     *Machine
	sent, acked uint64
	movedAt     time.Duration
}

func (w *World) newWriter() *writer {
	wr := &writer{w: w, id: fmt.Sprintf("w%d", len(w.writers)), key: w.newKey()}
	wr.header.Signer = ledger.Enrolment{Role: ledger.RoleWriter, Name: "ward", Hospital: "mercy", Key: ledger.KeyOf(wr.key)}.Sign(w.root)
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

// submit signs a pack of the entries from first on, and gives it to the writer's home.
func (wr *writer) submit(first uint64) {
	w, m := wr.w, wr.gateway
	var entries [][]byte
	for sequence := first; sequence <= wr.sent; sequence++ {
		entries = append(entries, ledger.Marshal(&ledger.Entry{Origin: "mercy", System: "ward", Writer: wr.id, Sequence: sequence, Payload: []byte(w.payload)}))
	}
	if len(entries) == 0 {
		return
	}
	wr.header.Number, wr.header.Last = wr.header.Number+1, ledger.Height(len(w.log))+ledger.PackWindow/2
	p, tree, err := pack.Make(w.lineage.ID(), wr.key, wr.header, entries, nil)
	if err != nil {
		panic(err)
	}
	w.made[p.ID()] = madePack{entries, tree}
	m.act(func() { m.core.Submit(p) })
}

func (m *Machine) toLeader(message paxos.Message) {
	m.w.send(m, paxos.Envelope{To: []ledger.Key{m.core.Leader().Node}, Message: message})
}

// observe takes any commit at the gateway as news of the log up to it.
func (wr *writer) observe(m *Machine, commit chain.Commit) {
	if m == wr.gateway && int(commit.Certificate.Tip.Height) == len(wr.w.log) && wr.w.next[wr.id] > wr.acked {
		wr.acked, wr.movedAt = wr.w.next[wr.id], wr.w.now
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

// Command has the operator hand a command to every live member that has a role, as the client does.
func (w *World) Command(command ledger.Command) *ledger.AdminRequest {
	request := ledger.AdminRequest{Operator: w.operatorEnrolment(), Seen: ledger.Height(len(w.log)), Command: command}.Sign(w.lineage.ID(), w.operator)
	w.hand(request)
	return request
}

func (w *World) hand(request *ledger.AdminRequest) {
	for _, m := range w.Members() {
		if status := m.Status(); status != nil && !status.Released() && (!w.liars[m.Key()] || w.forked) { // the liars of a fork are honest with each side
			m.step(m, &paxos.Request{AdminRequest: *request})
		}
	}
}

// Insist is Command once the given machines are admitted. It goes on for a while, until the log has decided the request.
func (w *World) Insist(command ledger.Command, newcomers ...*Machine) {
	var request *ledger.AdminRequest
	var ask func(times int)
	ask = func(times int) {
		switch {
		case times == 0, request != nil && w.membership.Actions.Outcome(request) != nil:
			return
		case slices.ContainsFunc(newcomers, func(m *Machine) bool { return w.membership.Member(m.Key()) == nil }):
		case request == nil:
			request = w.Command(command)
		default:
			w.hand(request)
		}
		w.after(resendAfter, func() { ask(times - 1) })
	}
	ask(10)
}

func (w *World) operatorEnrolment() ledger.Enrolment {
	return ledger.Enrolment{Role: ledger.RoleOperator, Name: "operator", Hospital: "mercy", Key: ledger.KeyOf(w.operator)}.Sign(w.root)
}

// Replace asks, and for a while keeps asking, for each machine to be replaced by a new one.
func (w *World) Replace(old ...*Machine) (heirs []*Machine) {
	var swaps []string
	for _, m := range old {
		heir := w.AddSpare()
		w.note("replace", m)
		heirs, swaps = append(heirs, heir), append(swaps, m.Name+"="+heir.Name)
	}
	w.Insist(ledger.Replacing(swaps...), heirs...)
	return heirs
}

// Released reports whether the log has released the machine.
func (w *World) Released(m *Machine) bool {
	return w.membership.Released(m.Key())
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
