package hl7

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

var inboundTypes = []string{"RDE", "RDS", "ORM", "OMP", "RAS", "RGV"}

// errUnread names both causes, since a lookup that is not answered does not show which it is.
var errUnread = errors.New("the patient's earlier entries could not be looked up in time, which needs a quorum, and the archive if this hospital has no node with their digests: see kestrel status")

// An order is a message that is fit for the log.
type order struct {
	message
	payload []byte
	key     string
	digest  *digest
	needs   []orders.Statement // its dispenses and changes, whose orders must not have ended
	since   *condition         // the sender's, if any
	merge   *merge             // in place of a key, in a message that links patients
	// patientNumber is the same for those messages of a batch that are about one chart.
	patientNumber int
	stored        *answer // in a batch, for a message that is unfit, and is in the log all the same
}

// A slot is shared by the patients whose keys hash to it. No message would be applied twice without it.
type slot struct {
	lock chan struct{} // keeps one patient's messages from failing each other's appends
	last *chart        // as of this bridge's last append, if that was the slot's last attempt
}

// A chart stands in for a lookup: it has a hash of the id of each of a patient's messages, up to a mark.
// If it is stale, the append that is conditional on its mark fails.
type chart struct {
	key          string
	ids          []uint64
	numbers      []tag       // on a restored log: of the orders that the messages have a word on
	undated      bool        // on a restored log: a message's word is unknown
	cancelled    bool        // one of the messages may end an order, so only a lookup can judge a new order, a change or a dispense
	mark         ledger.Mark // with its flag, if the key is linked
	everLinked   bool
	completeFrom ledger.Position // it lacks any earlier message
}

func (c *chart) add(id uint64, d *digest) {
	c.ids = append(c.ids, id)
	c.cancelled = c.cancelled || d.cancels() || d.mayEnd()
	switch {
	case c.mark.Plain().Era == 0 || d.code == administration:
	case d.word == nil:
		c.undated = true
	default:
		for _, i := range d.word.instructions {
			c.numbers = append(c.numbers, i.placer.id, i.filler.id)
		}
	}
}

// mayOvertake reports whether only a lookup can tell an order from an orphan.
func (c *chart) mayOvertake(o order) bool {
	has := func(n orderNumber) bool { return n.id != 0 && slices.Contains(c.numbers, n.id) }
	return o.mayBeOrphan(c.mark.Plain().Era) &&
		(c.undated || slices.ContainsFunc(o.digest.word.instructions, func(i instruction) bool { return has(i.placer) || has(i.filler) }))
}

// check returns the order in a message, or why it is not fit for the log.
func (s *server) check(payload []byte) (order, *answer) {
	m, malformed := parse(payload)
	o := order{message: m, payload: payload}
	unfit := func(code, format string, args ...any) (order, *answer) {
		refusal := refuse(code, format, args...)
		return o, &refusal
	}
	switch {
	case malformed != nil:
		return unfit(codeSegment, "%v", malformed)
	case hidesHeader(payload):
		return unfit(codeSegment, "%v", errHiddenHeader)
	case hidesMessage(payload):
		return unfit(codeSegment, "it has a header with other delimiters, or an indented MSH or PID, and so may hide a second message: send each in a frame of its own")
	case s.mayBeCutShort(m, payload):
		return unfit(codeSegment, "the last segment must end with a carriage return, or the message may have been cut short: "+
			"if the sender cannot add one, name its last segment in the bridge's --ends-with, or else give --require-final-cr=false")
	case shiftsOut(payload):
		return unfit(codeDataType, "ISO 2022's Korean and Chinese forms are not taken: send UTF-8, with UNICODE UTF-8 in MSH-18")
	case !ValidType(m.code()) && !isASCII(m[0]):
		return unfit(codeDataType, "MSH-9 holds no type, so the header may have been cut inside a character: MSH-18 must name its character set")
	case m.has("MRG", payload) && !m.isMerge():
		return unfit(codeType, "merges (MRG) are taken only as ADT^A40 or ADT^A47")
	case !slices.Contains(inboundTypes, m.code()) && !m.isMerge():
		return unfit(codeType, "MSH-9 must be one of %s, or an ADT with A40, A47, A24 or A37", strings.Join(inboundTypes, ", "))
	case m.header(mshControlID) == "":
		return unfit(codeMissing, "MSH-10 has no control id")
	case m.training() && !s.AllowTraining:
		return unfit(codeProcessing, "MSH-11 marks a training or test message, and this bridge was not started with --allow-training")
	case !m.training() && m.processing() != "P":
		return unfit(codeProcessing, "MSH-11 must be P, for production")
	case m.fragment(payload):
		return unfit(codeSegment, "a message in fragments (MSH-14, DSC) is not taken: send it whole")
	case placeInDoubt(payload):
		return unfit(codeSegment, "a line begins with ZKR, and may be part of a field that holds a line feed: escape the line feed, or leave the line out")
	case mixesLineEnds(payload), hasDoubtfulLine(payload):
		return unfit(codeSegment, "a line after a line feed may be a segment or part of a field: end every segment with a carriage return, and escape the line feeds in fields")
	}
	var err error
	if m.isMerge() {
		if slices.ContainsFunc(m, meantAsCondition) {
			return unfit(codeSegment, "a merge takes no condition (ZKC)")
		} else if o.merge, err = s.mergeIn(m); err != nil {
			return unfit(codeMissing, "%v", err)
		}
		o.digest = &digest{text: fingerprintOf(m.unstamped()...)} // it has no word on any order
		return o, nil
	}
	o.key, err = m.patient(s.Authority, s.IdentifierType)
	if err != nil {
		return unfit(codeMissing, "%v", err)
	}
	o.since, err = m.condition()
	if err != nil {
		return unfit(codeDataType, "%v", err)
	}
	if o.since != nil && o.since.scoped && !s.scoped {
		return unfit(codeDataType, "ZKC-1 was delivered by a bridge with a scoped key, so only such a bridge can judge it")
	}
	o.digest = wholeDigestOf(m, payload)
	o.needs = slices.DeleteFunc(o.statements(), func(s orders.Statement) bool { return !o.needsOrderOf(s) })
	return o, nil
}

// mayBeCutShort reports whether a message lacks all that this bridge takes for a sign of its end.
func (s *server) mayBeCutShort(m message, payload []byte) bool {
	switch {
	case terminated(payload):
		return false
	case len(s.EndsWith) > 0:
		last := piece(m[len(m)-1], "|", 0)
		return !slices.Contains(s.EndsWith, last) || !m.has(last, payload)
	}
	return s.RequireFinalCR
}

// take appends an order, unless it is a resend or its condition fails. After an error, it may or may not be in the log.
func (s *server) take(ctx context.Context, o order) (answer, error) {
	if o.merge != nil {
		return s.takeMerge(ctx, o)
	}
	ctx, cancel := s.timed(ctx)
	defer cancel()
	slot, err := s.lockSlot(ctx, o)
	if err != nil {
		return answer{}, err
	}
	defer slot.unlock()
	for {
		a, err := s.attempt(ctx, o, slot)
		if !bridge.DecideAgain(err) {
			return a, err
		}
	}
}

// timed gives one message its time.
func (s *server) timed(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.Timeout > 0 {
		return context.WithTimeout(ctx, s.Timeout)
	}
	return ctx, func() {}
}

func (s *server) lockSlot(ctx context.Context, o order) (*slot, error) {
	slot := &s.slots[maphash.String(s.seed, o.key)%patientSlots]
	select {
	case slot.lock <- struct{}{}:
		return slot, nil
	case <-ctx.Done():
		return nil, client.ErrUnavailable
	}
}

func (s *slot) unlock() { <-s.lock }

// attempt looks for the order among its patient's entries, and appends it only if those are still all that there are.
// Every copy of a message is appended in this way. So the first copy to take a position fails the condition of each
// copy whose lookup missed it, even one that a dead bridge left in flight.
func (s *server) attempt(ctx context.Context, o order, slot *slot) (answer, error) {
	id := maphash.Comparable(s.seed, o.digest.id)
	known := slot.last
	slot.last = nil
	_, mayBeEcho := o.deliveredFrom()
	usable := known != nil && known.key == o.key && !slices.Contains(known.ids, id) && (!known.cancelled || !o.digest.places() && len(o.needs) == 0) &&
		!mayBeEcho && !known.mayOvertake(o)
	var history *history
	if !usable || o.since != nil && *o.since != (condition{Mark: known.mark}) {
		var err error
		if history, err = s.confirmedHistory(ctx, o); err != nil {
			return answer{}, err
		}
		if a, err := s.answerByHistory(ctx, o, history); err != nil {
			return answer{}, err
		} else if a != nil {
			return s.outlastUndo(ctx, o, history, *a)
		}
		known = &chart{key: strings.Clone(o.key), mark: history.mark(), everLinked: history.links.Changed > 0, completeFrom: history.completeFrom}
		for _, e := range history.entries {
			if e.digest != nil {
				known.add(maphash.Comparable(s.seed, e.digest.id), e.digest)
			}
		}
	}
	if refusal, err := s.heedNotes(ctx, o, known, history); err != nil {
		return answer{}, err
	} else if refusal != nil {
		return *refusal, nil
	}
	if covered, err := s.reach.Covers(ctx, known.completeFrom, o.writtenBy()); err != nil {
		return answer{}, err
	} else if !covered {
		return olderThanIndex, nil
	}
	position, err := s.appendIf(ctx, o, known.mark)
	if err != nil {
		return answer{}, err
	}
	known.add(id, o.digest)
	known.mark.Position = position + 1
	if len(known.ids)+len(known.numbers) <= maxChartIDs {
		slot.last = known
	}
	return accept("appended", o.markEra(known.mark.Plain().Era), position, s.index.Hospital()), nil
}

// olderThanIndex cannot be AE, since the first copy may be in the log.
var olderThanIndex = answer{
	status: "AR", code: codeLocked,
	text: "it was not tried, because MSH-7 is earlier than the index reaches, so it may be in the log already: " +
		"read the patient's entries of that time and, if it is not among them, send it with a mark",
}

// writtenBy returns the end of MSH-7, or the zero time if that cannot be read. It is zero too if the order has a mark,
// which no copy precedes, and which the history is known to cover.
func (o order) writtenBy() time.Time {
	if o.since != nil {
		return time.Time{}
	}
	sent := parseStamp(o.header(mshTime))
	return sent.start.Add(sent.span)
}

// answerByHistory returns nil if the patient's entries let an order in.
func (s *server) answerByHistory(ctx context.Context, o order, history *history) (*answer, error) {
	if a, err := s.answerEcho(ctx, o, history); a != nil || err != nil {
		return a, err
	}
	a, decided, err := s.decide(o, history)
	if a == markBeyond {
		a, err = s.refuseMark(ctx, o, history)
	}
	if decided || err != nil {
		return &a, err
	}
	if a, err := s.refuseOrphan(ctx, o, history); a != nil || err != nil {
		return a, err
	}
	return s.refuseEnded(ctx, o, history)
}

// confirmedHistory looks an order's patient up, and checks any first copy that it finds against the log.
func (s *server) confirmedHistory(ctx context.Context, o order) (*history, error) {
	history, err := s.lookup(ctx, s.index, o)
	if errors.Is(err, client.ErrIncomplete) { // its text is the answer
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnread, err)
	}
	if first := o.firstCopy(history); first != nil && !first.proved {
		return history, s.confirm(ctx, o, first.position)
	}
	return history, nil
}

// decide is judge, if the history reaches back far enough. Otherwise the order may be in the log out of sight,
// where it would be the very entry that fails its condition.
func (s *server) decide(o order, history *history) (_ answer, decided bool, _ error) {
	a, decided := o.judge(history, ledger.Position(s.ResendWindow))
	seen := uint64(history.asOf.Position - min(history.completeFrom, history.asOf.Position))
	found := decided && a.code != codeLocked
	if !found && history.completeFrom > 0 && seen < s.ResendWindow {
		return answer{}, false, fmt.Errorf("%w: a resend can be recognised only in the last %d entries, which is less than the bridge's resend window",
			client.ErrIncomplete, seen)
	}
	return a, decided, nil
}

// A keyIndex finds a patient's entries, as [client.Client] does.
type keyIndex interface {
	Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error)
	End(ctx context.Context, fresh bool) (ledger.Position, error)
	Hospital() string
}

// lookup returns the first entry that fails the order's condition, if any does, and then the hospital's own entries for the patient,
// as far back as the index goes. It reads no more, or another hospital could bury the patient in entries.
// It takes the word of the hospital's own node, which could anyway write a message twice or pass its condition.
func (s *server) lookup(ctx context.Context, index keyIndex, o order) (*history, error) {
	end := s.end.Load()
	if end == 0 {
		position, err := index.End(ctx, false)
		if err != nil {
			return nil, err
		}
		end = uint64(position)
	}
	own := client.LookupOptions{Fresh: true, Origin: index.Hospital(), OwnWord: true, Briefs: client.BriefDigests}
	needed := ledger.Position(end - min(end, s.ResendWindow))
	var covered *history
	if o.since != nil {
		// This lookup comes first. So if the winner is a copy of the order, the second lookup finds that too.
		var err error
		covered, err = s.lookUpCondition(ctx, index, o)
		if err != nil {
			return nil, err
		}
		own.Fresh = false
		needed = min(needed, o.since.from())
	}
	history, err := s.resume(ctx, index, o.key, own, needed)
	if err != nil {
		return nil, err
	}
	s.end.Store(uint64(history.asOf.Position))
	if covered == nil {
		return history, nil
	}
	if covered.completeFrom > o.since.from() {
		history.completeFrom = max(history.completeFrom, covered.completeFrom)
	}
	if covered.links.Changed > 0 {
		history.learnLinksFrom(covered)
	}
	winner := slices.IndexFunc(covered.entries, o.since.failedBy)
	if winner < 0 {
		history.asOf, history.links = covered.asOf, covered.links // the condition is known to hold no further
	} else {
		history.entries = slices.Insert(history.entries, 0, covered.entries[winner])
	}
	return history, nil
}

func (s *server) appendByWriter(ctx context.Context, o order, mark ledger.Mark) (ledger.Position, error) {
	receipt, err := s.appender.AppendIf(ctx, o.key, mark, o.payload)
	if err != nil {
		return 0, err
	}
	return receipt.Position, nil
}

// judge answers an order that is in the history already, that the history has cancelled, or whose condition the history fails.
//
// AE must hold of every earlier copy, though that may be on its way from another bridge. So each refusal rests on an entry, by a rule that looks
// no further back as the log grows. An earlier try then either saw that entry and refused too, or is conditional on a mark that the entry fails.
func (o order) judge(history *history, window ledger.Position) (_ answer, decided bool) {
	era := history.asOf.Era
	end := history.asOf.Position
	if first := o.firstCopy(history); first != nil {
		return accept("already appended", o.markEra(era), first.position, first.origin), true
	}
	var clash *earlier
	for i, e := range history.entries {
		if e.digest != nil && e.digest.id == o.digest.id && end-min(end, e.position) <= window {
			clash = &history.entries[i]
		}
	}
	var seen ledger.Position
	if o.since != nil {
		seen = o.since.Position
	}
	cancellation := o.digest.overtakenBy(history.entries, end, window/2, seen)
	switch {
	case clash != nil:
		return refuse(codeDuplicate, "the sender used this control id for a different message, at position %d", clash.position), true
	case cancellation != nil:
		a := refuse(codeLocked, "an order's cancellation came first, at position %d: if it is still wanted, give it a new order number, "+
			"or a mark from after its number was placed again. "+
			"Send the message's other orders and cancellations again without it", cancellation.position)
		a.segment = placeSegment("ZKW", era, cancellation.position, cancellation.origin)
		return a, true
	case o.since == nil:
		return o.judgeByOldCancellation(history, seen)
	case o.since.Plain().Era != era && o.since.Position > 0: // "no entry at all" means the same in every era
		return refuse(codeLocked, "the condition failed: ZKC-1 is of another era, and the log is in era %d: look the patient up again", era), true
	case o.since.Position > history.asOf.Position:
		return markBeyond, true
	case history.links.Linked() && o.since.Flags() != ledger.WholeChart && o.since.Position >= history.links.Changed:
		return halfAChart, true
	}
	for _, e := range history.entries {
		if !o.since.failedBy(e) {
			continue
		}
		why := "came first"
		if e.isLink {
			why = "is of a link or an undo, and came first: look the patient up"
		} else if e.position < o.since.Position && e.origin != "" && !e.isHL7 {
			why = "is no HL7 message: if it came as a document and has been read, add its position to ZKC-2, or else take a mark from kestrel chart"
		} else if e.position < o.since.Position {
			why = "was never delivered with that mark: look the patient up"
		}
		a := refuse(codeLocked, "the condition failed: the entry at position %d, from %s, %s", e.position, cmp.Or(e.origin, "another hospital"), why)
		a.segment = placeSegment("ZKW", o.markEra(era), e.position, e.origin)
		return a, true
	}
	if o.since.from() < history.completeFrom { // a bridge whose index went further back may have found that it holds
		text := fmt.Sprintf("the condition cannot be judged, since the patient may have entries before position %d: "+
			"look the patient up, and send the message with the new mark under the same control id", history.completeFrom)
		return answer{status: "AR", code: codeLocked, text: text}, true
	}
	return o.judgeByOldCancellation(history, seen)
}

// judgeByOldCancellation keeps out an order whose cancellation came first, however long ago. That cannot be AE:
// a bridge whose index is shorter may have let a copy in. A sender whose mark covers the cancellation has seen it.
//
// A history that lacks the log's start may lack the placing that a cancellation was spent on. A later placing shows that it was, or was overruled.
func (o order) judgeByOldCancellation(history *history, seen ledger.Position) (_ answer, decided bool) {
	end := history.asOf.Position
	liftedBefore := seen
	if history.completeFrom > 0 {
		liftedBefore = end
	}
	cancellation := o.digest.overtakenBy(history.entries, end, end, liftedBefore)
	if cancellation == nil || cancellation.position < seen {
		return answer{}, false
	}
	text := fmt.Sprintf("it was not tried, because an order's cancellation came first, long ago, at position %d: "+
		"if it is still wanted, give it a new order number, or a mark", cancellation.position)
	return answer{status: "AR", code: codeLocked, text: text, segment: placeSegment("ZKW", history.asOf.Era, cancellation.position, cancellation.origin)}, true
}

// firstCopy returns the entry of which the order is a resend, or nil.
func (o order) firstCopy(history *history) *earlier {
	for i, e := range history.entries {
		if e.digest != nil && e.digest.text == o.digest.text {
			return &history.entries[i]
		}
	}
	return nil
}

// halfAChart is final, since an undo would fail the mark too.
var halfAChart = refuse(codeLocked, "the condition failed: the patient is linked to another identifier, and ZKC-1 does not cover that one: take a mark from kestrel lookup")

// markEra returns the era of the marks in an order's answer. They cover a linked chart only if the order's own did.
func (o order) markEra(era uint64) uint64 {
	if o.since == nil {
		return era
	}
	return ledger.Mark{Era: era}.With(o.since.Flags()).Era
}

func accept(how string, era uint64, position ledger.Position, origin string) answer {
	return answer{status: "AA", text: fmt.Sprintf("%s at position %d", how, position), segment: placeSegment("ZKR", era, position, origin)}
}
