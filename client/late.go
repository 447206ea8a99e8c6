package client

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// A resend takes longer than a first send: it needs a new stream, and then a search for the first copy. So on a slow
// network, one timeout could be followed by others for ever, though each entry was in the log and its answer on the way.
// The stream that timed out is therefore heard for a while longer, and its answers serve the entries that are sent again.

// lateFor is how long, at most. It also bounds how long a dead stream keeps out another, since only one is heard at a time.
const lateFor = 20 * time.Second

// A lateStream is one whose entries have timed out. It is sent no more. Only the appender's run uses it.
type lateStream struct {
	stream  *stream // nil once it has nothing more to say
	until   time.Time
	awaited map[uint64]ledger.Hash        // the leaves of its unanswered entries, by their indexes on the stream
	answers map[ledger.Hash]packer.Answer // by leaf; their paths are not yet checked
}

func (l *lateStream) close() {
	if l.stream != nil {
		l.stream.close()
		l.stream = nil
	}
}

// hear keeps a reply's proofs. An error has none, and is left for the resend to find.
func (l *lateStream) hear(r reply) {
	for _, answer := range r.answers {
		if leaf, ok := l.awaited[answer.Index]; ok && answer.Err == nil {
			l.answers[leaf] = answer
		}
		delete(l.awaited, answer.Index)
	}
	if r.err != nil || len(l.awaited) == 0 {
		l.close()
	}
}

// keepLate makes the present stream the late one, unless another is still heard.
func (a *appender) keepLate() {
	if a.late.stream != nil {
		return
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
		a.late = lateStream{a.stream, time.Now().Add(lateFor), awaited, map[ledger.Hash]packer.Answer{}}
	}
}

// useLate runs at each tick, and hands over the results that the late stream has brought.
func (a *appender) useLate() {
	if a.progressed { // the present stream is quick enough
		a.late.close()
	}
	if time.Now().After(a.late.until) {
		a.late.close()
		a.late = lateStream{}
	}
	if len(a.late.answers) == 0 {
		return
	}
	err := a.applyLate()
	a.deliver()
	if err != nil { // the present stream met a gap, which the late one has since filled
		a.endMove()
		a.use(a.next)
	}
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
		answer, ok := a.late.answers[p.leaf]
		delete(a.late.answers, p.leaf)
		if !ok || !answer.Listed.Pack.SpeaksFor(&p.entry) || !answer.Proves(p.leaf) {
			continue
		}
		p.prove(&answer)
		a.progressed = true
		if i < len(a.sent) && p.link == 0 {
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

// failedOvertaken reports that the packer has failed an entry which has its proof from the late stream.
// With no link, it would go on to refuse the writer's later entries as unlinked, for as long as this stream lasts.
func (s *stream) failedOvertaken(r reply) error {
	for i := range r.answers {
		if a := &r.answers[i]; a.Err != nil && s.overtaken[a.Index] {
			return fmt.Errorf("it failed an entry that is in the log: %s", a.Err.Error())
		}
	}
	return nil
}
