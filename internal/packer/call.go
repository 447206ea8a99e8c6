package packer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A call of [Packer.Append] may end before a thin link has carried its entries. If each resend were packed anew, it
// would wait behind the earlier copies, and end in the same way. So the call's stream is kept for a while, and a resend takes it over.

const (
	// keepUnfinished is how long a call that has ended waits for its resend.
	keepUnfinished = 30 * time.Second
	// maxUnfinishedEntries bounds the answers that are kept for resends. The quota bounds the entries themselves.
	maxUnfinishedEntries = 1 << 14
)

// A call is the entries of one [Packer.Append], and of its resends.
type call struct {
	stream  *Stream
	answers []Answer // by index; zero until it has come
	expiry  *time.Timer
}

// A callID is the same for a call and its resend.
type callID struct {
	system  string
	content ledger.Hash
}

func identify(system string, entries [][]byte, links []ledger.WriterLink) callID {
	var all []byte
	for i, e := range entries {
		leaf := ledger.LeafHash(e)
		all = binary.BigEndian.AppendUint64(append(all, leaf[:]...), uint64(links[i]))
	}
	return callID{system, sha256.Sum256(all)}
}

// Append sends a few megabytes of encoded entries at most, and returns an answer to each, in order. Links is nil, or has the link before each entry, or 0.
// Entries that have no answer when ctx ends get its cause. After an error, this call has sent none.
func (m *Packer) Append(ctx context.Context, system string, entries [][]byte, links []ledger.WriterLink) ([]Answer, error) {
	if links == nil {
		links = make([]ledger.WriterLink, len(entries))
	}
	id := func() callID { return identify(system, entries, links) }
	if c := m.takeUnfinished(id); c != nil {
		if err := c.wait(ctx); err != nil {
			return m.leave(c, id(), err, m.stillHolds), nil
		}
		c.stream.Close()
		if !slices.ContainsFunc(c.answers, func(a Answer) bool { return !m.stillHolds(a) }) {
			return c.answers, nil
		}
	}
	if m.DisksFull() {
		return nil, ErrDisksFull
	}
	c := &call{stream: m.Open(system), answers: make([]Answer, len(entries))}
	quotaCtx, cancel := context.WithTimeoutCause(ctx, maxQuotaWait, ErrFull)
	defer cancel()
	if err := c.stream.admit(quotaCtx, entries, links, false); err != nil {
		c.stream.Close()
		return nil, err
	}
	if err := c.wait(ctx); err != nil {
		return m.leave(c, id(), err, func(a Answer) bool { return a.Listed != nil || a.Err != nil }), nil
	}
	c.stream.Close()
	return c.answers, nil
}

// stillHolds reports whether the answer to an earlier copy is also the answer to a resend.
// A gap may have been filled since, and a recovery may have given up a block.
func (m *Packer) stillHolds(a Answer) bool {
	proof := a.Listed
	if conflict, ok := errors.AsType[*conflictError](a.Err); ok {
		proof = conflict.other
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return proof != nil && proof.Commit.Proposals[0].Round.Generation.Era() == m.head.Round.Generation.Era()
}

// wait gathers answers until it has all, or else returns why it stopped.
func (c *call) wait(ctx context.Context) (err error) {
	s := c.stream
	for !s.Settled() {
		if err != nil {
			return err
		}
		select {
		case <-s.Ready():
		case <-ctx.Done():
			err = s.whyUnanswered(ctx)
		case <-s.packer.stopped:
			err = ErrStopped
		case <-s.packer.whenFilled():
			err = errDisksFilled
		}
		for _, a := range s.Take() {
			c.answers[a.Index] = a
		}
	}
	return nil
}

// whyUnanswered is the cause of ctx's end, unless the time ran out in a duplicate lookup.
func (s *Stream) whyUnanswered(ctx context.Context) error {
	s.packer.mu.Lock()
	defer s.packer.mu.Unlock()
	if s.resent && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errStillSearching
	}
	return context.Cause(ctx)
}

// leave ends a call that lacks some answers. It returns those that may be given, and why for each of the rest.
func (m *Packer) leave(c *call, id callID, why error, given func(Answer) bool) []Answer {
	answers := slices.Clone(c.answers)
	for i, a := range answers {
		if !given(a) {
			answers[i] = Answer{Index: uint64(i), Err: why}
		}
	}
	if !m.keep(c, id) {
		c.stream.Close()
	}
	return answers
}

// keep holds a call for its resend, and reports whether it does. One that has sent nothing has nothing to save.
func (m *Packer) keep(c *call, id callID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !c.stream.signed || m.unfinished[id] != nil || m.unfinishedEntries+len(c.answers) > maxUnfinishedEntries {
		return false
	}
	m.unfinished[id] = c
	m.unfinishedEntries += len(c.answers)
	c.expiry = time.AfterFunc(keepUnfinished, func() {
		if c := m.takeUnfinished(func() callID { return id }); c != nil {
			c.stream.Close()
		}
	})
	return true
}

// takeUnfinished returns a call that was kept, or nil. Usually none is, and the entries need not be hashed.
func (m *Packer) takeUnfinished(identify func() callID) *call {
	m.mu.Lock()
	none := len(m.unfinished) == 0
	m.mu.Unlock()
	if none {
		return nil
	}
	id := identify()
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.unfinished[id]
	if c != nil {
		c.expiry.Stop()
		delete(m.unfinished, id)
		m.unfinishedEntries -= len(c.answers)
	}
	return c
}
