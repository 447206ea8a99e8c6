package disclosure

import "example.com/kestrel/ledger"

// A lookup out of scope is recorded before the node knows whether it may answer, and no record is ever taken back.
// So a refusal is a further, routine event: a receipt of no position, whose two ends are the time of the lookup's event.
// A keeper that knows of no refusals stores it, and lists it for no patient.
// A lookup that is refused before it has an event has only the refusal, whose two ends are then zero.

const (
	refusedDetail    = "the node says that it refused this lookup, and gave no entries"
	outOfScopeDetail = "refused as out of scope: it gave no entries, but showed that the patient has one"
)

// NoteRefused is [Recorder.Note] for a lookup that was refused because it met an entry which its hospital is not owed.
func (r *Recorder) NoteRefused(lookup Event) {
	lookup.Time = 0
	r.Note(refusalOf(lookup))
}

func refusalOf(lookup Event) Event {
	lookup.Kind, lookup.Source = Receipt, lookup.Source.payerOnly()
	lookup.From, lookup.Next = ledger.Position(lookup.Time), ledger.Position(lookup.Time)
	return lookup
}

func (e *Event) isRefusal() bool { return e.Kind == Receipt && e.From == e.Next && len(e.Keys) > 0 }

// isLoneRefusal reports whether the event is a refusal that is the only record of its lookup.
func (e *Event) isLoneRefusal() bool { return e.isRefusal() && e.From == 0 }

// addRefusal counts one against the line of its lookup.
func (t *tally) addRefusal(b *batch, e *Event) {
	lookup := Event{Request: e.Request, Time: uint64(e.From)}
	lookup.Kind = Lookup
	if at := lineOf(&batch{Node: b.Node, OutOfScope: true, importedBy: b.importedBy}, &lookup); t.inPage(at) {
		if t.refused == nil {
			t.refused = map[cursor]int{}
		}
		t.refused[at]++
	}
}

// markRefused marks each line all of whose lookups were refused.
func (t *tally) markRefused() {
	for at, count := range t.refused {
		if line := t.lines[at]; line != nil && count == t.asked[at] {
			line.Detail = joinDetails(refusedDetail, line.Detail)
		}
	}
}

// noteAsked counts the lookups of the patient that an event out of scope stands for.
func (t *tally) noteAsked(at cursor, e *Event) {
	if t.asked == nil {
		t.asked = map[cursor]int{}
	}
	t.asked[at] += t.times(e)
}
