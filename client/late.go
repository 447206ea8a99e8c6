package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// A resend takes longer than a first send: it needs a new stream, and then a search for the first copy. So on a slow
// network, one timeout could be followed by others for ever, though each entry was in the log and its answer on the way.
// The stream that timed out is therefore heard for a while longer, and its answers serve the entries that are sent again.

const (
	// lateFor is how long, at most.
	lateFor = 20 * time.Second
	// maxLate bounds how many are heard at once. If it were one, a stream that is stuck would keep out those that are only slow.
	maxLate = 4
)

// A lateStream is one whose entries have timed out. It is sent no more. Only the appender's run uses it.
type lateStream struct {
	stream   *stream // nil once it has nothing more to say
	node     *node   // the stream's
	believed bool    // a refusal by that node needs no second
	until    time.Time
	awaited  map[uint64]ledger.Hash        // the leaves of its unanswered entries, by their indexes on the stream
	answers  map[ledger.Hash]packer.Answer // by leaf; their paths are not yet checked
}

// A slowPacker has just proved an entry after its timeout. So it works, and a new stream to it needs no fresh head.
// That would take as long as an append, and so halve what a writer gets through.
type slowPacker struct {
	node  *node // nil for the client's own
	until time.Time
}

func (s slowPacker) is(n *node) bool { return s.node == n && time.Now().Before(s.until) }

func (l *lateStream) close() {
	if l.stream != nil {
		l.stream.close()
		l.stream = nil
		l.awaited = nil
	}
}

// hear keeps a reply's proofs and conflicts. Any other error is of one copy alone.
func (l *lateStream) hear(r reply) {
	for _, answer := range r.answers {
		if leaf, ok := l.awaited[answer.Index]; ok && (answer.Err == nil || errors.Is(answer.Err, ErrConflict)) {
			l.answers[leaf] = answer
		}
		delete(l.awaited, answer.Index)
	}
	if r.err != nil || len(l.awaited) == 0 {
		l.close()
	}
}

// listen hears the replies that have come.
func (l *lateStream) listen() {
	for range maxReplies {
		if l.stream == nil || len(l.stream.replies) == 0 {
			return
		}
		l.hear(<-l.stream.replies)
	}
}

// forget drops the entries that have had their results, so that a stream with only copies of those makes room for another.
func (l *lateStream) forget(settled map[ledger.Hash]bool) {
	maps.DeleteFunc(l.awaited, func(_ uint64, leaf ledger.Hash) bool { return settled[leaf] })
	maps.DeleteFunc(l.answers, func(leaf ledger.Hash, _ packer.Answer) bool { return settled[leaf] })
	if len(l.awaited) == 0 {
		l.close()
	}
}

// keepLate makes the present stream a late one, unless too many are still heard.
func (a *appender) keepLate() {
	if len(a.late) == maxLate {
		i := slices.IndexFunc(a.late, func(l *lateStream) bool { return l.stream == nil })
		if i < 0 {
			return
		}
		a.late = slices.Delete(a.late, i, i+1)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	awaited := map[uint64]ledger.Hash{}
	for i, p := range a.sent {
		if !p.answered {
			awaited[a.base+uint64(i)] = p.leaf
		}
	}
	if len(awaited) > 0 {
		a.late = append(a.late, &lateStream{a.stream, a.stream.node, false, time.Now().Add(lateFor), awaited, map[ledger.Hash]packer.Answer{}})
	}
}

func (a *appender) isLate(s *stream) bool {
	return slices.ContainsFunc(a.late, func(l *lateStream) bool { return l.stream == s })
}

func (a *appender) closeLate() {
	for _, l := range a.late {
		l.close()
	}
}

// useLate runs at each tick, and hands over the results that the late streams have brought.
func (a *appender) useLate() {
	if a.progressed { // the present stream is quick enough
		a.closeLate()
		a.proven.slow = slowPacker{}
	}
	for _, l := range a.late {
		l.listen()
		l.believed = l.node == nil || a.client.believesAlone(l.node)
		if time.Now().After(l.until) {
			l.close()
			clear(l.answers)
		}
	}
	a.late = slices.DeleteFunc(a.late, func(l *lateStream) bool { return l.stream == nil && len(l.answers) == 0 })
	if !slices.ContainsFunc(a.late, func(l *lateStream) bool { return len(l.answers) > 0 }) {
		return
	}
	err := a.applyLate()
	settled := map[ledger.Hash]bool{}
	for _, p := range a.ready {
		settled[p.leaf] = p.receipt != nil
	}
	for _, l := range a.late {
		l.forget(settled)
	}
	a.deliver()
	if err != nil { // the present stream met a gap, which a late one has since filled
		a.dropStream()
	}
}

// noteUnderWay lists the entries that the client's own packer has from late streams, so that it is not given them again.
// A copy could come no sooner. And with no link, the writer's next entries would wait behind it for as long as two appends.
func (a *appender) noteUnderWay() {
	var leaves map[ledger.Hash]bool
	for _, l := range a.late {
		if l.node != nil {
			continue
		}
		if leaves == nil {
			leaves = map[ledger.Hash]bool{}
		}
		for leaf := range l.answers {
			leaves[leaf] = true
		}
		for _, leaf := range l.awaited {
			leaves[leaf] = true
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.underWay != nil && a.stream != nil {
		a.stream.work.Raise()
	}
	a.underWay = leaves
}

// takeLate returns a late stream's proof of an entry, or its conflict, or nil.
func (a *appender) takeLate(p *pending) *packer.Answer {
	for _, l := range a.late {
		answer, ok := l.answers[p.leaf]
		delete(l.answers, p.leaf)
		if ok && answer.Err != nil {
			if !l.believed {
				continue
			}
			return &answer
		}
		if ok && answer.Listed.Pack.SpeaksFor(&p.entry) && answer.Proves(p.leaf) {
			a.proven.slow = slowPacker{l.node, time.Now().Add(lateFor)}
			return &answer
		}
	}
	return nil
}

// applyLate answers only a writer's oldest entry. With no link, one that was taken out from between
// two others would no longer tie the later to the earlier.
func (a *appender) applyLate() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, p := range slices.Concat(a.sent, a.unsent) {
		if p.answered || p != p.writer.first {
			continue
		}
		answer := a.takeLate(p)
		if answer == nil {
			continue
		}
		if answer.Err != nil {
			p.refuse(answer.Err)
		} else {
			p.prove(answer)
		}
		a.progressed = true
		if i < len(a.sent) && p.link == 0 && answer.Err == nil {
			a.stream.overtaken[a.base+uint64(i)] = true
		}
		if err := p.writer.settle(a); err != nil {
			return err
		}
	}
	a.trim()
	a.unsent = slices.DeleteFunc(a.unsent, func(p *pending) bool { return p.answered }) // or they would seem to be waiting
	return nil
}

// failedOvertaken reports that the packer has failed an entry which has its proof from a late stream.
// With no link, it would go on to refuse the writer's later entries as unlinked, for as long as this stream lasts.
func (s *stream) failedOvertaken(r reply) error {
	for i := range r.answers {
		if a := &r.answers[i]; a.Err != nil && s.overtaken[a.Index] {
			return fmt.Errorf("it failed an entry that is in the log: %s", a.Err.Error())
		}
	}
	return nil
}
