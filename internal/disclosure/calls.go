package disclosure

import (
	"context"
	"time"

	"example.com/kestrel/ledger"
)

// A call that gives no entries is recorded as a count. Its form is a receipt of no position and no key, whose two ends are the count.
// It has the action for its origin, the call for its purpose and the address for its user. So every keeper stores it, and none lists it for a patient.
//
// The first of like calls after a batch is noted at once. The rest are counted in memory, and noted with the next batch.

// An Action is what a caller did.
type Action string

// Every node records denials. Writes and operators' calls are in the log, so only a node that exports its records adds those.
const (
	Denied Action = "denied"
	Wrote  Action = "write"
	Admin  Action = "admin"

	gave    Action = "read"
	missing Action = "missing" // in the export: some lines were left out
)

// denialPatience is how long a denial waits for its record. A disk that hangs must not turn a refusal into a silence.
const denialPatience = time.Second

// A Call is one that gave no entries.
type Call struct {
	Action           Action
	Key              ledger.Key // of the caller, or of the node that passed the call on
	Hospital, System string
	Via              string
	Method, Address  string // both empty if the key has made too many different calls to keep them apart
}

// A repeat is the like calls that have followed the first.
type repeat struct {
	count uint64
	since uint64 // in Unix milliseconds
	era   uint64
}

func (e *Event) isCall() bool {
	return e.Kind == Receipt && e.From == e.Next && len(e.Keys) == 0 && e.Origin != ""
}

func (c *Call) event(r repeat) Event {
	e := Event{Time: r.since, From: ledger.Position(r.count), Next: ledger.Position(r.count)}
	e.Request = Request{Kind: Receipt, Hospital: c.Hospital, System: c.System, Via: c.Via, User: c.Address, Purpose: c.Method, Origin: string(c.Action), Era: r.era}
	return e
}

// NoteCall records count calls, or for a write so many entries. Only the first of like denials waits for the disk.
func (r *Recorder) NoteCall(ctx context.Context, c Call, count int) {
	if r == nil || count <= 0 {
		return
	}
	first := repeat{uint64(count), now(), r.config.Lineage.Latest()}
	if r.notes.repeat(c, first) {
		return
	}
	payer := Payer{Key: c.Key} // or else a revoked key could spend its hospital's allowance
	if r.counted.check(payer) != nil {
		c.Method, c.Address = "", ""
		if r.notes.repeat(c, first) {
			return
		}
	}
	r.counted.charge(payer, ledger.Size(new(c.event(first))), scarceBytes)
	begun := r.start.done.Load() // until then the run would take its own notes for an earlier run's
	r.wakeSealer(r.notes.addCall(c, first, begun) || !begun)
	if c.Action != Denied {
		r.notes.beginSync()
		return
	}
	ctx, cancel := context.WithTimeout(ctx, denialPatience)
	defer cancel()
	_ = r.notes.sync(ctx) // the call is denied either way
}

// repeat counts calls, if a like one has been noted since the last batch, and reports whether one has.
func (n *notes) repeat(c Call, more repeat) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, noted := n.repeats[c]
	if noted {
		n.count(c, more)
	}
	return noted
}

// count requires the lock.
func (n *notes) count(c Call, more repeat) {
	if n.repeats == nil {
		n.repeats = map[Call]repeat{}
	}
	if before := n.repeats[c]; before.count > 0 {
		more.count, more.since = before.count+more.count, before.since
	}
	n.repeats[c] = more
}

// addCall notes the first of like calls, or only counts it, and reports whether it is news. Calls that go on from the batch before are not.
func (n *notes) addCall(c Call, first repeat, note bool) (news bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if note {
		n.addLocked(c.event(first))
		first.count = 0
	}
	n.count(c, first)
	_, goesOn := n.repeatsBefore[c]
	return !goesOn
}

// noteRepeats requires the lock. It is called for each batch.
func (n *notes) noteRepeats() {
	for c, repeated := range n.repeats {
		if repeated.count > 0 {
			n.addLocked(c.event(repeated))
		}
	}
	if len(n.repeats) > 0 {
		n.repeats, n.repeatsBefore = nil, n.repeats
	}
}
