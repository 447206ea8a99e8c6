package packer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// The duplicate lookup. An entry that is skipped as resent is answered from the block that first used its sequence
// number. An acceptor finds that block, and proves which entry is there. So no answer says that an entry is in the log unless it is.
//
// That the block cannot be found has no proof, and stops the writer for good. So it takes the word of
// the packer's own hospital, or of two others. So does a conflict that is told to a key which may not read the other entry.

var errToldConflict = fmt.Errorf("%w, which this key may not read", ErrConflict)

const (
	maxLookups = 4
	// An acceptor answers within a second, and remembers how far it got. The rest is for the response to travel.
	lookupTimeout = 3 * api.DuplicateLookupFor
	// The path may be slow. So that time doubles for the entries of a call that runs out of it, and halves with each answer.
	maxLookupDoublings = 5
	// A response that is arriving has this many times as long. No other acceptor is asked meanwhile, so a liar must not have for ever.
	arrivingSlack = 8
)

var errStillSearching = errors.New("the sequence number is used, and the search for the entry that used it is not over: send the entry again")

// A Milestone returns a block from which a walk down a writer's runs soon finds a sequence number, by the node's index.
// If it knows of none below the given height, it returns that.
type Milestone func(w state.Writer, sequence uint64, below ledger.Height) ledger.Height

// milestonesFor bounds one call's reading of the index, since a call may have thousands of entries. The next call serves the rest.
const milestonesFor = 50 * time.Millisecond

// ForOneCall returns a Milestone that soon stops reading the index. A nil one reads none.
func (find Milestone) ForOneCall() Milestone {
	began := time.Now()
	return func(w state.Writer, sequence uint64, below ledger.Height) ledger.Height {
		if find == nil || time.Since(began) > milestonesFor {
			return below
		}
		return find(w, sequence, below)
	}
}

// A lookupTarget is an acceptor that can be asked now.
type lookupTarget struct {
	Contact
	ctx    context.Context // ends with the connection
	conn   Conn
	height ledger.Height // that it has committed, by its own word
}

// connectedTargets is all that the lookup needs to know of the packer's connections.
func (m *Packer) connectedTargets() (targets []lookupTarget) {
	for _, h := range m.acceptors {
		if s := h.session; s != nil {
			targets = append(targets, lookupTarget{h.Contact, s.ctx, s.conn, s.height})
		}
	}
	return targets
}

// startLookups runs under the lock.
func (m *Packer) startLookups() {
	for len(m.duplicates) > 0 && m.lookups < maxLookups {
		t, ok := m.targetFor(m.duplicates[0])
		if !ok {
			return
		}
		n := min(len(m.duplicates), api.MaxResponseAnswers)
		entries := slices.Clone(m.duplicates[:n])
		m.duplicates = slices.Delete(m.duplicates, 0, n)
		m.lookups++
		m.tasks.Go(func() { m.lookUp(t, entries) })
	}
}

// targetFor returns the acceptor to ask next about an entry. Every other call goes to the first in the order, so
// that a long search is mostly done once. The calls between go to the others in turn, in case the first is lying.
func (m *Packer) targetFor(e *entry) (_ lookupTarget, ok bool) {
	all := m.connectedTargets()
	others := slices.DeleteFunc(slices.Clone(all), func(t lookupTarget) bool { return t.conn.Hospital() == e.deniedBy })
	if len(others) > 0 {
		all = others
	}
	slices.SortFunc(all, func(a, b lookupTarget) int { return bytes.Compare(m.place(a, e), m.place(b, e)) })
	switch {
	case len(all) == 0:
		return lookupTarget{}, false
	case len(all) == 1 || e.lookups%2 == 0:
		return all[0], true
	}
	return all[1+e.lookups/2%(len(all)-1)], true
}

// place is an acceptor's place in the order. The packer's own node is first, and those that may lack the
// entry's block are last. Before them come those that have not seen it skipped: one that is cut off from the log may have
// the block and never get its bodies, and a caller may time out before the next is asked.
// The rest of the order is the same for all of one hospital's packers.
func (m *Packer) place(t lookupTarget, e *entry) []byte {
	const (
		local byte = iota
		upToDate
		behindSkip
		behindBlock
	)
	class := upToDate
	switch {
	case t.height < e.height:
		class = behindBlock
	case t.height < e.skippedAt:
		class = behindSkip
	case t.Local:
		class = local
	}
	order := sha256.Sum256([]byte(m.config.Signer.Hospital + " " + t.Address))
	return append([]byte{class}, order[:]...)
}

// lookUp makes one call, and queues again the entries that it leaves unsettled.
func (m *Packer) lookUp(t lookupTarget, entries []*entry) {
	answers, err := m.ask(t, entries)
	hospital := t.conn.Hospital()
	from := ask.Speaker{Hospital: hospital, Own: hospital == m.config.Signer.Hospital, Sole: m.config.OneWordWillDo != nil && m.config.OneWordWillDo()}

	m.lock()
	var unsettled []*entry
	for i, e := range entries {
		a, answered := answers[uint64(i)]
		toldConflict := errors.Is(a.Err, errToldConflict)
		denied := toldConflict || errors.Is(a.Err, ErrUntraceable)
		switch {
		case e.stream.closed:
			m.answer(e, Answer{Err: ErrStopped})
		case !answered:
			unsettled = append(unsettled, e)
		case denied && !from.Suffices() && m.config.Tied:
			m.answer(e, Answer{Err: ErrUntraceable})
		case denied && !from.Suffices() && !from.Seconds(e.deniedBy):
			e.deniedBy, e.toldConflict = hospital, toldConflict
			unsettled = append(unsettled, e)
		case toldConflict && !from.Suffices() && !e.toldConflict:
			m.answer(e, Answer{Err: ErrUntraceable})
		default:
			m.answer(e, a)
		}
	}
	if len(unsettled) > 0 {
		m.trouble = fmt.Errorf("%s: %w", t.Address, cmp.Or(err, errStillSearching))
	}
	m.reviewLookedUp(entries)
	m.unlock()

	if len(unsettled) == len(entries) {
		await.Sleep(t.ctx, tickInterval)
	}
	m.lock()
	defer m.unlock()
	for _, e := range unsettled {
		e.lookups++
		if errors.Is(err, ask.ErrSilent) {
			e.doublings = min(e.doublings+1, maxLookupDoublings)
		} else if err == nil {
			e.doublings = max(e.doublings-1, 0)
		}
	}
	m.duplicates = append(m.duplicates, unsettled...)
	m.lookups--
}

// ask returns an acceptor's checked answers, by their entries' indexes.
func (m *Packer) ask(t lookupTarget, entries []*entry) (map[uint64]Answer, error) {
	request := new(api.TraceRequest)
	milestone := m.config.Milestone.ForOneCall()
	for _, e := range entries {
		leaf := ledger.LeafHash(e.encoded)
		request.Entries = append(request.Entries, &api.Resent{
			System: e.writer.id.system, Writer: e.writer.id.id, Sequence: e.sequence, Leaf: leaf[:], Height: uint64(m.searchFrom(e, milestone)),
		})
	}
	timeout := lookupTimeout << entries[0].doublings
	ctx, cancel := context.WithTimeoutCause(t.ctx, arrivingSlack*timeout, ask.ErrSilent)
	defer cancel()
	answers, err := ask.Within(ctx, timeout, func(ctx context.Context) (map[uint64]Answer, error) {
		response, err := t.conn.Trace(ctx, request)
		if err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
		return m.readLookup(ctx, t.conn, request, response)
	})
	for i, a := range answers {
		if a.Err == nil {
			a.Link = entries[i].after(ledger.Hash(request.Entries[i].Leaf)).link
			answers[i] = a
		}
	}
	return answers, err
}

// searchFrom returns where an acceptor is to look for an entry. Most resends are recent, so the index is read only after a call has failed.
// The acceptor may have no index, or a young one.
func (m *Packer) searchFrom(e *entry, milestone Milestone) ledger.Height {
	if e.lookups == 0 {
		return e.height
	}
	w := state.Writer{Origin: m.config.Signer.Hospital, System: e.writer.id.system, ID: pack.HashWriter(e.writer.id.id)}
	return milestone(w, e.sequence, e.height)
}

// readLookup checks a response, and returns the answers by their indexes in the request.
func (m *Packer) readLookup(ctx context.Context, conn Conn, request *api.TraceRequest, response *api.TraceResponse) (map[uint64]Answer, error) {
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
	for _, index := range response.GetConflicting() {
		if _, denied := answers[index]; denied {
			answers[index] = Answer{Err: errToldConflict}
		}
	}
	for _, a := range found {
		if a.Index >= uint64(len(request.Entries)) {
			return nil, errors.New("it answered for an entry that was not asked for")
		}
		asked := request.Entries[a.Index]
		if other, differs := response.GetOthers()[a.Index]; differs {
			if !m.usedBy(asked, other) || !a.Proves(ledger.LeafHash(other)) {
				return nil, errors.New("it sent a bad proof of a conflict")
			}
			a = Answer{Index: a.Index, Err: &conflictError{conflict(&a), a.Listed}}
		} else if !a.Proves(ledger.Hash(asked.Leaf)) {
			return nil, errors.New("it sent a bad proof of a resent entry")
		}
		answers[a.Index] = a
	}
	return answers, nil
}

// usedBy reports whether other is a different entry with the writer and the sequence number that were asked about.
func (m *Packer) usedBy(asked *api.Resent, other []byte) bool {
	var e ledger.Entry
	return e.Decode(other) == nil && ledger.LeafHash(other) != ledger.Hash(asked.Leaf) &&
		e.Origin == m.config.Signer.Hospital && e.System == asked.System && e.Writer == asked.Writer && e.Sequence == asked.Sequence
}

// A conflictError is a conflict that has been proved.
type conflictError struct {
	error
	other *Listed
}

func (e *conflictError) Unwrap() error { return e.error }

func conflict(other *Answer) error {
	if position, skip := other.Position(); skip == nil {
		return fmt.Errorf("%w, at position %d", ErrConflict, position)
	}
	return fmt.Errorf("%w, whose condition failed", ErrConflict)
}
