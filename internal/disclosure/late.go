package disclosure

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// No keeper takes records from a revoked key, since a thief could close the node's chain with them. An operator can import them from its disk.
// An acceptor then carries each batch in one of its own, which is kept, passed on and archived like any other.
//
// Invariant: a late batch is no link of its node's chain. So it closes no gap, and marks no other batch's lookup as refused.

// A late is an imported batch. It needs version 2 of the format, which only the programs of protocol version 9 read.
type late struct {
	Operator, Hospital string // who imported it
	batch              batch  // of version 1
}

func (l *late) Code(c *ledger.Codec) {
	c.String(&l.Operator)
	c.String(&l.Hospital)
	l.batch.code(c, formatVersion)
}

// Import keeps those of some batches that this keeper lacks, and says how many. It returns once most keepers have them.
// Each must be signed by a node that has left.
func (r *Recorder) Import(ctx context.Context, by enrol.Identity, encoded [][]byte, hasLeft func(*ledger.Enrolment) bool) (int, error) {
	payer := Payer{by.Key, by.Key, by.Hospital}
	if err := r.Admit(payer); err != nil {
		return 0, err
	}
	var lates []*late
	for _, data := range encoded {
		l := &late{Operator: by.Name, Hospital: by.Hospital}
		if err := r.checkLate(data, &l.batch, hasLeft); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrRefused, err)
		}
		lates = append(lates, l)
	}
	err := r.store.locked(func() error {
		lates = slices.DeleteFunc(lates, func(l *late) bool {
			b := &l.batch
			return !b.tellsOfAny() || len(r.store.series[b.series()].wants(b.Run, ranges.Range{Low: b.Number, High: b.Number}, false)) == 0
		})
		return nil
	})
	if err != nil || len(lates) == 0 {
		return 0, err
	}
	for _, l := range lates {
		r.charge(payer, ledger.Size(l))
	}
	carriers, err := r.carry(lates)
	if err != nil {
		return 0, err
	}
	defer r.spreading.Raise()
	return len(lates), r.spreadToMajority(ctx, r.routine.id, carriers)
}

func (r *Recorder) checkLate(encoded []byte, b *batch, hasLeft func(*ledger.Enrolment) bool) error {
	if err := b.decode(encoded); err != nil {
		return err
	} else if b.Late != nil {
		return errors.New("a batch that carries another is not imported: hand in that other")
	} else if err := b.verify(r.config.Lineage); err != nil {
		return err
	} else if !hasLeft(&b.Node) {
		return fmt.Errorf("%s is neither revoked nor released: start it, and it hands over its records by itself", b.Node.Name)
	}
	return nil
}

func (b *batch) tellsOfAny() bool {
	return slices.ContainsFunc(b.Events, func(e Event) bool { return !e.isPreamble() })
}

// carry signs and saves a batch of this node's routine chain for each late one, and returns their numbers.
func (r *Recorder) carry(lates []*late) (ranges.Range, error) {
	c := &r.routine
	if _, err := r.seal(c, false); err != nil { // a run's first batch has other things to say
		return ranges.Range{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	first := c.signed + 1
	for _, l := range lates {
		r.sign(c, &batch{Final: c.final, Late: l})
	}
	return ranges.Range{Low: first, High: c.signed}, r.save(c)
}

// A lateSearch holds back the late batches that a search meets, until it knows which of them came in time too.
type lateSearch map[ledger.Hash]*batch

// add keeps only the events that match.
func (s lateSearch) add(l *late, lineage *ledger.Lineage, matches func(*batch, *Event) bool) {
	found := l.batch
	found.Events = slices.DeleteFunc(slices.Clone(found.Events), func(e Event) bool { return !matches(&l.batch, &e) })
	if len(found.Events) == 0 || l.batch.verify(lineage) != nil {
		return
	}
	found.importedBy = l.Operator + " of " + l.Hospital
	if sum := l.batch.hash(); s[sum] == nil || found.importedBy < s[sum].importedBy { // so that every keeper names the same operator
		s[sum] = &found
	}
}

// each passes on the events of each late batch that is not among those of the chains that matched.
func (s lateSearch) each(matched map[ledger.Hash]bool, found func(*batch, *Event)) {
	maps.DeleteFunc(s, func(sum ledger.Hash, _ *batch) bool { return matched[sum] })
	for _, b := range s {
		for i := range b.Events {
			found(b, &b.Events[i])
		}
	}
}

func lateDetail(importedBy string) string {
	return "late: " + importedBy + " imported it after the node had left, so whoever then had the node's key may have made it"
}
