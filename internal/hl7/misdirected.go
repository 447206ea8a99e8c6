package hl7

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A cancellation is misdirected if it names a patient who has no such order, while another patient of its batch has that order open.
// It is still judged under the patient whom it names, whose order may be older than the index or on its way.
// But the other patient's new orders behind it are held, as they would be behind a refused cancellation of hers.

// holdBehindMisdirected notes those holds. It must succeed before any message of the batch is appended or answered.
func (s *server) holdBehindMisdirected(ctx context.Context, orders []order) error {
	histories := map[string]func() (*history, error){}
	for _, o := range orders {
		histories[o.key] = sync.OnceValues(func() (*history, error) {
			ctx, cancel := s.timed(ctx)
			defer cancel()
			return s.lookup(ctx, s.index, order{key: o.key})
		})
	}
	ownerless, err := ownerlessCancellations(ctx, orders, histories)
	if err != nil {
		return err
	}
	return forEachOrder(ctx, orders, func(i int, o order) error {
		var h hold
		for j, c := range orders[:i] {
			if !ownerless[j] || c.patientNumber == o.patientNumber || !o.digest.places() {
				continue
			}
			history, err := histories[o.key]()
			if err != nil {
				return err
			}
			if history.followedBy(orders[:i], o).hasOpenAnyOf(c.digest) && len(h) < maxAwaited {
				h = append(h, *c.digest)
			}
		}
		return s.addHold(ctx, o, h)
	})
}

// ownerlessCancellations marks each cancellation whose own patient has none of its orders, if another patient's new order follows it.
func ownerlessCancellations(ctx context.Context, orders []order, histories map[string]func() (*history, error)) ([]bool, error) {
	ownerless := make([]bool, len(orders))
	return ownerless, forEachOrder(ctx, orders, func(i int, c order) error {
		isAnothersOrder := func(o order) bool { return o.digest != nil && o.patientNumber != c.patientNumber && o.digest.places() }
		if !c.digest.cancels() || !slices.ContainsFunc(orders[i+1:], isAnothersOrder) {
			return nil
		}
		history, err := histories[c.key]()
		if err == nil {
			ownerless[i] = !history.followedBy(orders[:i], c).placesAnyOf(c.digest)
		}
		return err
	})
}

// forEachOrder visits the messages that are fit for the log, several at once. It begins no visit after one has failed.
func forEachOrder(ctx context.Context, orders []order, visit func(index int, o order) error) error {
	visits, failed := errgroup.WithContext(ctx)
	visits.SetLimit(batchPatientsAtOnce)
	for i, o := range orders {
		if o.digest == nil {
			continue
		}
		visits.Go(func() error {
			if err := failed.Err(); err != nil {
				return err
			}
			return visit(i, o)
		})
	}
	return visits.Wait()
}

// followedBy returns a patient's history with her messages of a batch added, as if they had landed.
func (h *history) followedBy(orders []order, hers order) *history {
	longer := &history{entries: slices.Clip(h.entries)}
	for _, o := range orders {
		if o.patientNumber == hers.patientNumber && o.digest != nil {
			longer.entries = append(longer.entries, earlier{digest: o.digest})
		}
	}
	return longer
}

// hasOpenAnyOf reports whether the patient has an order that a message cancels, and that no entry has cancelled since it was placed.
func (h *history) hasOpenAnyOf(cancellation *digest) bool {
	var open []control
	for _, e := range h.entries {
		if e.digest == nil || !e.digest.bearsOn(cancellation) {
			continue
		}
		for _, c := range e.digest.controls {
			if c.cancels {
				open = slices.DeleteFunc(open, c.sameOrder)
			} else if cancellation.cancelsOrder(c) {
				open = append(open, c)
			}
		}
	}
	return len(open) > 0
}
