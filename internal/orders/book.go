package orders

import (
	"cmp"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A Statement is what an HL7 message says of one order.
type Statement struct {
	Effect      Effect
	Status      Status // that it gives the order, if any; with Dispenses, the dispense's own
	Kind        uint64 // a hash of the message's type
	Numbers     Numbers
	IsChild     bool
	Identifiers []Code // the numbers, as text
	Drug        Drug
	Dosage      Dosage // with Dispenses, the amount
}

// maxNamesakes bounds the orders that a statement is compared with. An order that is further back stays as it is.
const maxNamesakes = 1000

// maxDrugs bounds the drugs that an order remembers having had.
const maxDrugs = 8

// A Book makes a chart of one patient's statements. The zero Book is empty.
type Book struct {
	Chart
	Links   []client.ChartLink // those of the patient's keys
	shelves map[shelf][]*Order
}

// A shelf holds those of a hospital's orders that have one id in either number. Orders with no number are shelved by their drug.
type shelf struct {
	hospital string
	id       uint64
	drug     string
}

// Add takes the statements of the next entry, which has the key.
func (b *Book) Add(from *Source, key client.KeyHash, statements []Statement) {
	why, keys := "", b.chartAt(from.Position, key)
	for ordinal, s := range statements {
		why = cmp.Or(b.add(from, keys, ordinal, s), why)
	}
	if why != "" {
		b.AddUnread(from, why)
	}
}

// chartAt returns a key, and then those that were linked to it before a position.
// An entry is about no other key's order: a later link must not end or hide one that has the same number.
func (b *Book) chartAt(position ledger.Position, key client.KeyHash) []client.KeyHash {
	keys := []client.KeyHash{key}
	for i := 0; i < len(keys); i++ {
		for _, link := range b.Links {
			half := slices.Index(link.Keys[:], keys[i])
			if half >= 0 && !link.Undone && link.Position < position && !slices.Contains(keys, link.Keys[1-half]) {
				keys = append(keys, link.Keys[1-half])
			}
		}
	}
	return keys
}

// AddUnread lists an entry whose meaning is not known.
func (b *Book) AddUnread(from *Source, why string) {
	b.Unread = append(b.Unread, &Unread{*from, why})
}

// Try is Add, but stops at the first needy statement whose order an earlier entry has ended. It returns that entry, or nil.
func (b *Book) Try(from *Source, key client.KeyHash, statements []Statement, isNeedy func(Statement) bool) *Source {
	keys := b.chartAt(from.Position, key)
	for ordinal, s := range statements {
		about := s.bestOf(s.within(b.namesakes(from.Hospital, s), from, keys))
		if isNeedy(s) && len(about) > 0 && about[0].State == Ended && about[0].Settled != from {
			return about[0].Settled
		}
		b.add(from, keys, ordinal, s)
	}
	return nil
}

// within leaves out the namesakes of other keys, and those that the statement's own entry has given another drug.
func (s Statement) within(namesakes []*Order, from *Source, keys []client.KeyHash) []*Order {
	return slices.DeleteFunc(namesakes, func(o *Order) bool {
		return !slices.Contains(keys, o.key) || o.isOfAnotherDrug(s) && o.Position == from.Position
	})
}

// add returns why a statement is not understood, or "".
func (b *Book) add(from *Source, keys []client.KeyHash, ordinal int, s Statement) (why string) {
	namesakes := b.namesakes(from.Hospital, s)
	mayEndOne := s.ends() && slices.ContainsFunc(namesakes, func(o *Order) bool { return o.State != Ended })
	namesakes = s.within(namesakes, from, keys)
	about := s.bestOf(slices.Clone(namesakes))
	isAmbiguous := countParents(about) > 1
	switch {
	case s.Effect == Places:
		about = placedAgain(about, s)
	case s.Effect >= Dispenses:
	case s.Numbers.isEmpty() && (s.Effect != Mentions || s.Status.State() != Open):
		return "changes or ends an order, and gives no number for it"
	case s.Effect == Revives && !isAmbiguous:
		about = append(about, b.endedWith(about, s)...)
	case isAmbiguous:
		return "fits several orders, which have one number"
	case len(about) == 0 && mayEndOne:
		return "ends an order whose number another drug has, or a key that was linked later"
	case len(about) > 0 && s.ends() && about[0].isOfAnotherDrug(s) && slices.Contains(about[0].placedBy, s.Kind):
		return "ends an order, and names another drug than that has"
	case len(about) > 0 && about[0].State == Ended && s.reopens():
		return "changes an order that had ended"
	case len(about) > 0 && s.mayRepeatEndOf(about[0]) && slices.ContainsFunc(namesakes, func(o *Order) bool { return s.mayEndInsteadOf(o, about[0]) }):
		why = "may repeat the end of an order, or end the open one that has its number"
	}
	if len(about) == 0 {
		about = []*Order{b.begin(from, keys[0], ordinal, s)}
	}
	for _, o := range about {
		if len(about) == 1 {
			b.learnNumbers(o, s)
		}
		o.take(from, s, len(about) == 1 || !o.isChild)
	}
	if s.Effect == Dispenses {
		d := &Dispense{Source: *from, Status: s.Status, Drug: s.Drug, Amount: s.Dosage, Ordinal: ordinal}
		if !isAmbiguous {
			d.Order = about[0]
		}
		b.Dispenses = append(b.Dispenses, d)
	}
	return why
}

// mayRepeatEndOf reports whether a statement is the first end of an ended order in a kind of message that had placed it.
func (s Statement) mayRepeatEndOf(o *Order) bool {
	return s.ends() && o.State == Ended && !o.isChild && slices.Contains(o.placedBy, s.Kind) && !slices.Contains(o.endedBy, s.Kind)
}

// mayEndInsteadOf reports whether neither the filler's number nor the drug tells an open order from an ended one.
func (s Statement) mayEndInsteadOf(open, ended *Order) bool {
	isSameDrug := s.Drug.Text == "" || open.Drug.Text == "" || open.hasHad(s.Drug) || ended.hasHad(open.Drug) || !ended.hasHad(s.Drug)
	return open.State != Ended && !open.isChild && isSameDrug && !s.singlesOut(ended, open)
}

// singlesOut reports whether only the first of two namesakes has a statement's filler's number.
func (s Statement) singlesOut(o, other *Order) bool {
	return s.Numbers.Filler.ID != 0 && o.numbers.Filler.ID != 0 && other.numbers.Filler.ID == 0
}

// NeedsItsOrder reports whether a statement is a dispense or a change, and so is refused once its order has ended.
func (s Statement) NeedsItsOrder() bool {
	return s.Effect == Dispenses && s.Status.Supplies() || s.Effect == Changes && s.reopens()
}

// reopens reports whether a statement takes its order for one that has not ended, and does not say why.
func (s Statement) reopens() bool {
	return s.Effect != Revives && s.Status.State() != Ended && (s.Effect == Changes || s.Status != "")
}

// ends reports whether a statement ends an order that another has placed, by ORC-1 or by ORC-5.
func (s Statement) ends() bool {
	return s.Effect != Places && s.Effect < Dispenses && s.Status.State() == Ended
}

// namesakes returns the orders that have a statement's numbers.
func (b *Book) namesakes(hospital string, s Statement) (found []*Order) {
	if s.Numbers.isEmpty() {
		if s.Effect < Dispenses {
			return nil
		}
		return slices.Clone(last(b.shelves[shelf{hospital: hospital, drug: s.Drug.Text}], 1))
	}
	for _, id := range []uint64{s.Numbers.Placer.ID, s.Numbers.Filler.ID} {
		for _, o := range last(b.shelves[shelf{hospital: hospital, id: id}], maxNamesakes) {
			isItsParent := s.IsChild && !o.isChild && (s.Effect == Places || !o.numbers.NamesAll(s.Numbers))
			isRepeat := id != s.Numbers.Placer.ID && o.numbers.Placer.ID != 0 && s.Numbers.Placer.ID != 0
			if o.numbers.Same(s.Numbers) && !isItsParent && !isRepeat {
				found = append(found, o)
			}
		}
		if s.Numbers.Placer.ID == s.Numbers.Filler.ID {
			break
		}
	}
	return found
}

// bestOf returns the namesakes that a statement fits best: some that have not ended, oldest first, or else the last that has.
func (s Statement) bestOf(found []*Order) []*Order {
	// An order that has ended gives way to its number's next. But a child stands for itself, and not for its open parent,
	// and so does an order whose drug is named, or whose end the pharmacy has yet to repeat.
	found = preferring(found, func(o *Order) bool {
		return o.isChild && (s.IsChild || s.Numbers.Filler.ID != 0) && o.numbers.NamesAll(s.Numbers)
	})
	if i := slices.IndexFunc(found, func(o *Order) bool { return o.State != Ended }); i >= 0 && !s.ends() {
		next := found[i] // the pharmacy may be about to give it the product that the last had
		found = slices.DeleteFunc(found, func(o *Order) bool { return o.State == Ended && (next.Drug.Text == "" || o.hasHad(next.Drug)) })
	}
	found = preferring(found, func(o *Order) bool { return s.Effect != Places && o.hasHad(s.Drug) })
	isPlacedAnew := slices.ContainsFunc(found, func(o *Order) bool { return o.State != Ended && slices.Contains(o.placedBy, s.Kind) })
	if !isPlacedAnew && s.ends() {
		open := slices.DeleteFunc(slices.Clone(found), func(o *Order) bool { return o.State == Ended || o.isChild })
		found = preferring(found, func(o *Order) bool {
			return s.mayRepeatEndOf(o) && !slices.ContainsFunc(open, func(next *Order) bool { return s.singlesOut(next, o) })
		})
	}
	found = preferring(found, func(o *Order) bool { return o.State != Ended })
	found = preferring(found, func(o *Order) bool { return s.Effect == Places && o.hasHad(s.Drug) })
	found = preferring(found, func(o *Order) bool { return o.numbers.NamesAll(s.Numbers) })
	if len(found) > 0 && found[0].State == Ended {
		return last(preferring(found, func(o *Order) bool { return !o.isChild }), 1)
	}
	return found
}

// endedWith returns the children that one entry ended with their parent, if that is all that a statement is about.
func (b *Book) endedWith(about []*Order, s Statement) []*Order {
	if len(about) != 1 || about[0].isChild || about[0].State != Ended {
		return nil
	}
	return slices.DeleteFunc(b.namesakes(about[0].Hospital, s), func(o *Order) bool { return !o.isChild || o.State != Ended || o.Settled != about[0].Settled })
}

// hasHad reports whether any statement has given the order a drug. The prescriber goes on naming its own, whatever product the pharmacy chose.
func (o *Order) hasHad(drug Drug) bool { return slices.ContainsFunc(o.drugs, drug.is) }

func (o *Order) isOfAnotherDrug(s Statement) bool {
	return s.Effect < Dispenses && s.Drug.Text != "" && o.Drug.Text != "" && !o.hasHad(s.Drug)
}

// placedAgain returns the order that a placing repeats, if any. The pharmacy's message repeats the prescriber's, and may name
// another product. But another drug in the same kind of message is another order, or a number that is used twice would hide the first.
func placedAgain(about []*Order, s Statement) []*Order {
	for _, o := range about {
		if o.State != Ended && o.isChild == s.IsChild && (!o.isOfAnotherDrug(s) || len(o.placedBy) > 0 && !slices.Contains(o.placedBy, s.Kind)) {
			return []*Order{o}
		}
	}
	return nil
}

func (b *Book) begin(from *Source, key client.KeyHash, ordinal int, s Statement) *Order {
	o := &Order{
		Source: *from, Format: "HL7", State: Open, Status: Unknown, Drug: s.Drug,
		First: from, Described: from, Settled: from, Ordinal: ordinal, key: key, isChild: s.IsChild, drugs: []Drug{s.Drug},
	}
	if s.Effect < Dispenses {
		o.Dosage = s.Dosage
	}
	b.Orders = append(b.Orders, o)
	if s.Numbers.isEmpty() {
		b.shelve(o, shelf{hospital: from.Hospital, drug: s.Drug.Text})
	}
	return o
}

// learnNumbers gives an order the numbers that it lacks. A dispense may have a filler's number of its own, so that adds none.
func (b *Book) learnNumbers(o *Order, s Statement) {
	if s.Effect >= Dispenses && len(o.Entries) > 0 {
		return
	}
	was := o.numbers
	o.numbers = Numbers{was.Placer.filledFrom(s.Numbers.Placer), was.Filler.filledFrom(s.Numbers.Filler)}
	for _, id := range slices.Compact([]uint64{o.numbers.Placer.ID, o.numbers.Filler.ID}) {
		if id != 0 && id != was.Placer.ID && id != was.Filler.ID {
			b.shelve(o, shelf{hospital: o.Hospital, id: id})
		}
	}
	for _, identifier := range s.Identifiers {
		if o.numbers != was && !slices.Contains(o.Identifiers, identifier) {
			o.Identifiers = append(o.Identifiers, identifier)
		}
	}
}

func (b *Book) shelve(o *Order, on shelf) {
	if b.shelves == nil {
		b.shelves = map[shelf][]*Order{}
	}
	b.shelves[on] = append(b.shelves[on], o)
}

// take applies a statement. A child shares its parent's status, but not its dosage.
func (o *Order) take(from *Source, s Statement, isItsOwn bool) {
	if len(o.Entries) == 0 || o.Position != from.Position {
		o.Entries = append(o.Entries, from.Position)
	}
	o.Source = *from
	if s.Effect >= Dispenses {
		return
	}
	if s.Effect == Places && !slices.Contains(o.placedBy, s.Kind) {
		o.placedBy = append(o.placedBy, s.Kind)
	}
	if s.ends() && !slices.Contains(o.endedBy, s.Kind) {
		o.endedBy = append(o.endedBy, s.Kind)
	} else if s.Effect == Revives {
		o.endedBy = nil
	}
	isAnotherDrug := s.Drug.Text != "" && (!s.Drug.is(o.Drug) || len(s.Drug.Parts) > 0 && s.Drug.Text != o.Drug.Text)
	if isItsOwn && (isAnotherDrug || s.Dosage != Dosage{}) && (s.Effect != Ends || o.Drug.Text == "") {
		o.Dosage, o.Described = s.Dosage, from // as a whole, since a part of the old dosage may no longer hold
		if s.Drug.Text != "" {
			o.Drug = s.Drug
			if !o.hasHad(s.Drug) {
				o.drugs = append(last(o.drugs, maxDrugs-1), s.Drug)
			}
		}
	}
	status := s.Status
	if status == "" && o.Status == Unknown && s.Effect != Mentions {
		status = Active
	}
	if status != "" && (o.State != Ended || s.Effect == Revives) {
		o.Status, o.State, o.Settled = status, status.State(), from
	}
	if o.State == Ended {
		o.FirstEnd = cmp.Or(o.FirstEnd, from)
	}
}

// is reports whether two drugs are named, and have a code or their text in common.
func (d Drug) is(other Drug) bool {
	return d.Text != "" && d.Text == other.Text || slices.ContainsFunc(d.Codes, func(c Code) bool { return slices.Contains(other.Codes, c) })
}

func countParents(all []*Order) (count int) {
	for _, o := range all {
		if !o.isChild {
			count++
		}
	}
	return count
}

// preferring returns the wanted orders, or all if none is.
func preferring(all []*Order, wanted func(*Order) bool) []*Order {
	if !slices.ContainsFunc(all, wanted) {
		return all
	}
	return slices.DeleteFunc(all, func(o *Order) bool { return !wanted(o) })
}

func last[T any](all []T, n int) []T { return all[max(0, len(all)-n):] }
