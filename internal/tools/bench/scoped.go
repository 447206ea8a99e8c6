package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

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
	// Short is set if the reader ended before the hospital's last acknowledged entry, or some entry had no answer. What it wrote from Through on is then unknown.
	Short bool `json:"short,omitempty"`

	nextIndex map[string]uint64 // for each of its pharmacy's patients
}

// A keyTale begins with the hospital's first entry on the key.
type keyTale struct {
	First  ledger.Position `json:"first"`
	Folded []stretch       `json:"folded,omitempty"` // its earlier entries
	Own    []byte          `json:"own,omitempty"`    // the rest: the steps between their positions, from 0, as uvarints
	Others positionSum     `json:"others"`

	last   ledger.Position // of its own
	joined []joining       // in order
}

// A joining is the first entry of another hospital's that a reader was given on a key.
type joining struct {
	origin string
	at     ledger.Position
}

// A stretch stands for some of a hospital's consecutive entries on a key, among which no other hospital wrote its first.
// So each other hospital is owed all of them or none, unless its reader stopped among them.
type stretch struct {
	From ledger.Position `json:"from"`
	Span ledger.Position `json:"span,omitempty"` // the last is at From+Span
	positionSum
}

// unfoldedPositions is how far behind another a reader may end, and still be judged: about 9 s of the peak.
const unfoldedPositions = 1 << 20

// fold sums up the hospital's entries before the last few positions, so that the account does not grow with the run.
func (a *Account) fold(unfolded ledger.Position) {
	for _, k := range a.Keys {
		var rest []byte
		var last ledger.Position
		joined := k.joined
		for position := range k.own {
			if position+unfolded >= a.Through {
				rest = binary.AppendUvarint(rest, uint64(position-last))
				last = position
				continue
			}
			begins := len(k.Folded) == 0
			for len(joined) > 0 && joined[0].at < position {
				joined, begins = joined[1:], true
			}
			if begins {
				k.Folded = append(k.Folded, stretch{From: position})
			}
			s := &k.Folded[len(k.Folded)-1]
			s.Span = position - s.From
			s.add(position)
		}
		k.Own = rest
	}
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

// exceeds reports whether the set could be another with more positions added, all from one position up to another.
func (s *positionSum) exceeds(part positionSum, from, stop ledger.Position) bool {
	if s.Count <= part.Count || s.Sum < part.Sum {
		return false
	}
	mean := ledger.Position((s.Sum - part.Sum) / (s.Count - part.Count))
	return from <= mean && mean < stop
}

// own yields the positions of the hospital's own entries that are not folded, in order.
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

// wrote takes the hospital's own next entry on a shared key.
func (a *Account) wrote(e *client.Entry) {
	k := a.Keys[e.Key]
	if k == nil {
		k = &keyTale{First: e.Position}
		a.Keys[e.Key] = k
	}
	k.Own = binary.AppendUvarint(k.Own, uint64(e.Position-k.last))
	k.last = e.Position
}

// unscopedAccounts returns, by hospital, those of a scoped load's clients that have no reader of their own.
// The checking reader notes what they wrote, which the scoped hospitals are owed. They are owed nothing themselves, since their Through stays 0.
func (l *Load) unscopedAccounts() map[string]*Account {
	unscoped := map[string]*Account{}
	if l.config.Scoped && l.config.Share == nil {
		for _, a := range l.accounts[len(l.config.Watch):] {
			unscoped[a.Hospital] = a
		}
	}
	return unscoped
}

// seeScoped takes a scoped reader's next entry, and times it if it is another hospital's.
func (l *Load) seeScoped(a *Account, e *client.Entry) {
	a.Through = e.Position + 1
	k := a.Keys[e.Key]
	switch {
	case isPharmacys(e.Key):
		l.seeCheck(a, e)
	case e.Origin == a.Hospital && isShared(e.Key):
		a.wrote(e)
	case e.Origin == a.Hospital:
	case k == nil:
		l.checker.find(&l.checker.verdict.Wrong, "%s was given position %d, on %s, who is not its patient", a.Hospital, e.Position, e.Key)
	default:
		k.Others.add(e.Position)
		if !slices.ContainsFunc(k.joined, func(j joining) bool { return j.origin == e.Origin }) {
			k.joined = append(k.joined, joining{e.Origin, e.Position})
		}
		l.timeStamped(e)
	}
}

// seeCheck takes an entry of a pharmacy's. Its index shows an omission at once, so it needs no place in the account.
func (l *Load) seeCheck(a *Account, e *client.Entry) {
	next, isPatient := a.nextIndex[e.Key]
	if !isPatient && e.Origin != a.Hospital {
		l.checker.find(&l.checker.verdict.Wrong, "%s was given position %d, on %s, who is not its patient", a.Hospital, e.Position, e.Key)
		return
	} else if isPatient && indexOf(e) != next {
		l.checker.find(&l.checker.verdict.Wrong, "%s was given entry %d on %s, in place of entry %d", a.Hospital, indexOf(e), e.Key, next)
	}
	if a.nextIndex == nil {
		a.nextIndex = map[string]uint64{}
	}
	a.nextIndex[e.Key] = indexOf(e) + 1
}

// judgeAccounts adds to a verdict each key on which a reader was not given exactly what it is owed.
// A surplus that could be entries which no account records is unchecked, and any other difference is wrong.
func judgeAccounts(accounts []*Account, v *Verdict) {
	writers := map[string][]*Account{}
	unrecordedFrom := ledger.Position(math.MaxUint64)
	for _, a := range accounts {
		if a.Short {
			unrecordedFrom = min(unrecordedFrom, a.Through)
		}
		for key := range a.Keys {
			writers[key] = append(writers[key], a)
		}
	}
	for key, hospitals := range writers {
		for _, a := range hospitals {
			given := a.Keys[key].Others
			var finding string
			switch owed, known := a.owed(key, hospitals); {
			case !known:
				v.Unchecked++
				finding = fmt.Sprintf("cannot judge what %s was given on %s: its reader ended far behind the others, at position %d", a.Hospital, key, a.Through)
			case given.exceeds(owed, max(unrecordedFrom, a.Keys[key].First+1), a.Through):
				v.Unchecked++
				finding = fmt.Sprintf("cannot judge what %s was given on %s: another hospital's reader ended early, at position %d", a.Hospital, key, unrecordedFrom)
			case given != owed:
				v.Wrong++
				finding = fmt.Sprintf("%s is owed %d of other hospitals' entries on %s before position %d, and was given %d, or others",
					a.Hospital, owed.Count, key, a.Through, given.Count)
			}
			if finding != "" && len(v.Findings) < maxFindings {
				v.Findings = append(v.Findings, finding)
			}
		}
	}
}

// owed returns what the hospital should have been given of the entries that some hospitals wrote on a key.
// A stretch that spans the hospital's first entry counts for nothing: its writer was not given that entry, and is judged for it.
func (a *Account) owed(key string, writers []*Account) (owed positionSum, known bool) {
	first := a.Keys[key].First
	for _, other := range writers {
		if other == a {
			continue
		}
		for _, s := range other.Keys[key].Folded {
			switch {
			case s.From < first || s.From >= a.Through:
			case s.From+s.Span >= a.Through:
				return owed, false
			default:
				owed.Count += s.Count
				owed.Sum += s.Sum
			}
		}
		for position := range other.Keys[key].own {
			if position > first && position < a.Through {
				owed.add(position)
			}
		}
	}
	return owed, true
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
