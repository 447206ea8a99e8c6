package maker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// An entry that is skipped as resent is answered from the block that first used its sequence number. A home
// finds that block, and proves which entry is there. So no answer says that an entry is in the log unless it is.

const (
	maxTracers = 4
	// A trace may walk back through many blocks, and fetch their packs. So its timeout doubles each time that it runs out.
	minTraceTimeout = 1500 * time.Millisecond
	maxTraceTimeout = 30 * time.Second
	tracePause      = 25 * time.Millisecond // after one that settled nothing
)

// startTraces runs under the lock.
func (m *Maker) startTraces() {
	for len(m.untraced) > 0 && m.tracers < maxTracers {
		h := m.tracerFor(m.untraced[0])
		if h == nil {
			return
		}
		n := min(len(m.untraced), api.MaxResponseAnswers)
		entries, s, timeout := slices.Clone(m.untraced[:n]), h.session, max(m.traceTimeout, minTraceTimeout)
		m.untraced, m.tracers = slices.Delete(m.untraced, 0, n), m.tracers+1
		m.tasks.Go(func() { m.trace(h, s, entries, timeout) })
	}
}

// tracerFor returns the best home that has not said that it cannot trace the entry, if there is such a home.
func (m *Maker) tracerFor(e *entry) (best *home) {
	for _, h := range m.homes {
		if h.session != nil && h != e.deniedBy && (best == nil || m.compare(h, best) < 0) {
			best = h
		}
	}
	if best == nil {
		return m.choose()
	}
	return best
}

func (m *Maker) trace(h *home, s *session, entries []*entry, timeout time.Duration) {
	request := new(api.TraceRequest)
	for _, e := range entries {
		leaf := ledger.LeafHash(e.encoded)
		request.Entries = append(request.Entries, &api.Resent{
			System: e.writer.id.system, Writer: e.writer.id.id, Sequence: e.sequence, Leaf: leaf[:], Height: uint64(e.height),
		})
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	var answers map[uint64]Answer
	response, err := s.conn.Trace(ctx, request)
	if err == nil {
		answers, err = m.readTrace(ctx, s.conn, request, response)
	}
	if err == nil && len(answers) == 0 {
		err = errors.New("it traced nothing")
	}
	if err != nil {
		sleep(s.ctx, tracePause)
	}
	m.lock()
	defer m.unlock()
	m.tracers--
	if err != nil {
		m.blame(h, err)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		m.traceTimeout = min(2*timeout, maxTraceTimeout)
	} else if err == nil && m.tracers+len(m.untraced) == 0 {
		m.traceTimeout = 0
	}
	for i, e := range entries {
		switch a, ok := answers[uint64(i)]; {
		case e.stream.closed:
			m.answer(e, Answer{Err: ErrStopped})
		case !ok:
			m.untraced = append(m.untraced, e)
		case errors.Is(a.Err, ErrUntraceable) && e.deniedBy == nil: // one home's word must not stop a writer
			e.deniedBy, m.untraced = h, append(m.untraced, e)
		default:
			m.answer(e, a)
		}
	}
}

// readTrace checks a response, and returns the answers by their indexes in the request.
func (m *Maker) readTrace(ctx context.Context, conn Conn, request *api.TraceRequest, response *api.TraceResponse) (map[uint64]Answer, error) {
	found, err := ReadAcknowledgements(ctx, response.GetAcknowledgements(), func(ctx context.Context, commit *ledger.Commit) error {
		return m.check(ctx, conn, commit)
	})
	if err != nil {
		return nil, err
	}
	answers := map[uint64]Answer{}
	for _, index := range response.GetUntraceable() {
		if index < uint64(len(request.Entries)) {
			answers[index] = Answer{Err: ErrUntraceable}
		}
	}
	for _, a := range found {
		if a.Index >= uint64(len(request.Entries)) {
			return nil, errors.New("it traced an entry that was not asked for")
		}
		asked := request.Entries[a.Index]
		if other, differs := response.GetOthers()[a.Index]; differs {
			if !m.usedBy(asked, other) || !a.Proves(ledger.LeafHash(other)) {
				return nil, errors.New("it sent a bad proof of a conflict")
			}
			a = Answer{Index: a.Index, Err: conflict(&a)}
		} else if !a.Proves(ledger.Hash(asked.Leaf)) {
			return nil, errors.New("it sent a bad proof of a resent entry")
		}
		answers[a.Index] = a
	}
	return answers, nil
}

// usedBy reports whether other is a different entry with the writer and the sequence number that were asked about.
func (m *Maker) usedBy(asked *api.Resent, other []byte) bool {
	var e ledger.Entry
	return e.Decode(other) == nil && ledger.LeafHash(other) != ledger.Hash(asked.Leaf) &&
		e.Origin == m.config.Signer.Hospital && e.System == asked.System && e.Writer == asked.Writer && e.Sequence == asked.Sequence
}

func conflict(other *Answer) error {
	if position, skip := other.Position(); skip == nil {
		return fmt.Errorf("%w, at position %d", ErrConflict, position)
	}
	return fmt.Errorf("%w, whose condition failed", ErrConflict)
}
