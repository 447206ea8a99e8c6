package bench

import (
	"context"
	"encoding/binary"
	"fmt"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// With Scoped, each hospital reads all that it is given at its own node. The readers' accounts are then held against each other:
// a hospital must have been given every other hospital's entry on a key after its own first, and no other.
// That takes no outline, and none of the nodes' code. The hospitals must have written nothing before the run.

// An Account is what one scoped reader was given on the keys that hospitals share.
type Account struct {
	Hospital string              `json:"hospital"`
	Through  ledger.Position     `json:"through"` // it has been given all that it will be before this position
	Keys     map[string]*keyTale `json:"keys"`
}

// A keyTale begins with the hospital's first entry on the key.
type keyTale struct {
	Own    []byte      `json:"own"` // the steps between its own entries' positions, as uvarints
	Others positionSum `json:"others"`

	last ledger.Position // of its own
}

// A positionSum stands for a set of positions.
type positionSum struct {
	Count uint64 `json:"count"`
	Sum   uint64 `json:"sum"`
}

func (s *positionSum) add(p ledger.Position) {
	s.Count++
	s.Sum += uint64(p)
}

// own yields the positions of the hospital's own entries, in order.
func (k *keyTale) own(yield func(ledger.Position) bool) {
	var position ledger.Position
	for steps := k.Own; len(steps) > 0; {
		step, n := binary.Uvarint(steps)
		position += ledger.Position(step)
		if n <= 0 || !yield(position) {
			return
		}
		steps = steps[n:]
	}
}

// seeScoped takes a scoped reader's next entry, and times it if it is another hospital's.
func (l *Load) seeScoped(a *Account, e *client.Entry) {
	a.Through = e.Position + 1
	k := a.Keys[e.Key]
	switch {
	case e.Origin == a.Hospital && isShared(e.Key):
		if k == nil {
			k = new(keyTale)
			a.Keys[e.Key] = k
		}
		k.Own = binary.AppendUvarint(k.Own, uint64(e.Position-k.last))
		k.last = e.Position
	case e.Origin == a.Hospital:
	case k == nil:
		l.checker.find(&l.checker.verdict.Wrong, "%s was given position %d, on %s, who is not its patient", a.Hospital, e.Position, e.Key)
	default:
		k.Others.add(e.Position)
		l.timeStamped(e)
	}
}

// judgeAccounts adds to a verdict each key on which a reader was not given exactly what it is owed.
func judgeAccounts(accounts []*Account, v *Verdict) {
	writers := map[string][]*Account{}
	for _, a := range accounts {
		for key := range a.Keys {
			writers[key] = append(writers[key], a)
		}
	}
	for key, hospitals := range writers {
		for _, a := range hospitals {
			if given, owed := a.Keys[key].Others, a.owed(key, hospitals); given != owed {
				v.Wrong++
				if len(v.Findings) < maxFindings {
					v.Findings = append(v.Findings, fmt.Sprintf("%s is owed %d of other hospitals' entries on %s before position %d, and was given %d, or others",
						a.Hospital, owed.Count, key, a.Through, given.Count))
				}
			}
		}
	}
}

// owed returns what the hospital should have been given of the entries that some hospitals wrote on a key.
func (a *Account) owed(key string, writers []*Account) (owed positionSum) {
	first, _ := binary.Uvarint(a.Keys[key].Own)
	for _, other := range writers {
		for position := range other.Keys[key].own {
			if other != a && uint64(position) > first && position < a.Through {
				owed.add(position)
			}
		}
	}
	return owed
}

// watchScoped follows one hospital's scope at its node until ctx is done.
func (l *Load) watchScoped(ctx context.Context, i int, from ledger.Position) {
	a, reader := l.accounts[i], &l.delivery.readers[i]
	progress := func(at client.Landmark) {
		a.Through = max(a.Through, at.Next)
		reader.next.Store(uint64(at.Next))
	}
	for e, err := range l.connections[l.config.Clients+1+i].(dialled).ReadWithProgress(ctx, client.Query{From: from, Follow: true}, progress) {
		if err == nil && e.Position < a.Through {
			err = fmt.Errorf("position %d came after it had reached %d", e.Position, a.Through)
		}
		if err != nil {
			if ctx.Err() == nil {
				l.fail(fmt.Errorf("the reader at %s failed: %w", l.config.Watch[i], err))
			}
			return
		}
		l.seeScoped(a, &e)
	}
}

// reportScoped adds the delivery of other hospitals' entries, and the verdict on the accounts.
func (l *Load) reportScoped(r *Result) {
	var waits histogram
	for n := range min(len(l.markWaits), len(r.Series)) {
		waits.merge(&l.markWaits[n])
		r.Series[n].DeliveryMaxMS = Milliseconds(l.markWaits[n].longest)
	}
	r.DeliveryP50MS, r.DeliveryP99MS = Milliseconds(waits.percentile(50)), Milliseconds(waits.percentile(99))
	r.DeliveryMaxMS, r.OthersDelivered = Milliseconds(waits.longest), waits.count
	judgeAccounts(l.accounts, &r.Verdict)
}
