package sim

import (
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// resendAfter is how often the operator repeats a request.
const resendAfter = 200 * time.Millisecond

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
	return ledger.Enrolment{Role: ledger.OperatorUntil(math.MaxUint64), Name: "operator", Hospital: "mercy", Key: ledger.KeyOf(w.operator)}.Sign(w.root)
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
				if node := w.byKey[seat.Node]; slices.Contains(sound, node) && node.Status() != nil {
					vouch := ledger.Vouch{Operator: operator, Seat: seat, Recaller: node.Status().Seat.Incarnation, Round: status.Campaign}
					if m.core.Vouch(vouch.Sign(w.lineage.ID(), w.operator)) == nil {
						w.note("vouch", w.byKey[seat.Node])
					}
				}
			}
		})
	}
}
