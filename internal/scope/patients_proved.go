package scope

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A lone copy is taken if it has the sum that a second hospital signed. The sum leaves out the visits' last times, so the holder's
// are ignored: each visit is taken to last to the end of its half-day. A scope may then end that much late, and never early.

var errNotAsSigned = errors.New("its sets of patients are not those that were countersigned")

// copyProved fills the copier's hole, from the [parting] up, with the first of some sources' copies that is proved. It reports whether one was.
func (p *Patients) copyProved(ctx context.Context, c *copier, sources []*state.Member) bool {
	if c.parted == neverParted {
		return false
	}
	for _, holder := range sources {
		res, err := ask.Within(ctx, copyPageTimeout, func(ctx context.Context) (*api.CopyPatientsResponse, error) {
			return p.config.Source(holder).CopyPatients(ctx, &api.CopyPatientsRequest{Countersignatures: true})
		})
		if err != nil || len(res.GetCountersignatures()) > 2 {
			continue
		}
		for _, encoded := range res.GetCountersignatures() {
			var s countersignature
			if ledger.Unmarshal(encoded, &s) != nil || s.tip.Height < c.hole.high || !p.seconds(&s, holder.Enrolment.Hospital) {
				continue
			}
			if err = p.copySigned(ctx, c, holder, &s); err == nil {
				return true
			} else if errors.Is(err, errNotAsSigned) {
				p.config.Logger.Warn("a node's copy is refused", "from", holder.Name(), "why", err)
			}
		}
	}
	return false
}

// copySigned reads all that a countersignature covers, and keeps the part that is in the copier's hole.
func (p *Patients) copySigned(ctx context.Context, c *copier, holder *state.Member, s *countersignature) error {
	last, err := p.header(ctx, s.tip.Height)
	if err != nil {
		return err
	} else if last.Tip() != s.tip {
		return errCopyUnsettled
	}
	low, covered, err := p.provable(ctx, c.hole, c.parted)
	if err != nil {
		return err
	}
	file, err := writeRun(ctx, p.config.Folder, covered, func(w *runWriter) error {
		sum := newSummer()
		var rows ledger.Position // no sets have more than the log has entries
		for page := new(copyPage); ; page.pace(ctx) {
			before := page
			if page, err = c.askOne(ctx, holder, before.requestNext(s.tip, low)); err != nil {
				return err
			}
			rows += ledger.Position(len(page.rows))
			if rows > last.End() || !page.follows(before) {
				return errNotAsSigned
			} else if len(page.rows) == 0 {
				break
			}
			for _, r := range page.rows {
				if r.began < uint64(c.parted) || r.began > last.Time {
					return errNotAsSigned
				}
				sum.add(page.hospital, r)
				r.last = endOfHalfDay(r.began)
				if r.first < covered.End && r.last >= covered.Since {
					w.add(page.hospital, r)
				}
			}
		}
		if totalOf(sum.sums()) != s.sum {
			return errNotAsSigned
		}
		return nil
	})
	if err != nil {
		return err
	}
	return p.install(file)
}

// provable returns the first block from the parting on, or 0 if that is the log's first, and the part of a hole that is not below that block.
func (p *Patients) provable(ctx context.Context, h hole, parted parting) (low ledger.Height, part extent, _ error) {
	top, err := p.header(ctx, h.high)
	if err != nil {
		return 0, part, err
	} else if top.Time < uint64(parted) {
		return 0, part, noCopyError{through: h.high}
	}
	if parted > 0 {
		if low, err = p.firstBlockSince(ctx, uint64(parted), h.high); err != nil {
			return 0, part, err
		}
	}
	part.Low = 1
	if height := max(low, h.low); height > 1 {
		first, err := p.header(ctx, height)
		if err != nil {
			return 0, part, err
		}
		part = extentOf(first)
	}
	overlaps := func(r run) bool { return r.extent().Low <= h.high && r.extent().Tip.Height >= part.Low }
	if slices.ContainsFunc(p.view.Load().runs, overlaps) {
		return 0, part, errCopyUnsettled
	}
	return low, part.through(extentOf(top)), nil
}

// firstBlockSince searches the headers up to one that is known to be late enough. One that is written off counts as too early.
func (p *Patients) firstBlockSince(ctx context.Context, time uint64, high ledger.Height) (ledger.Height, error) {
	for low := ledger.Height(1); low < high; {
		middle := low + (high-low)/2
		switch header, err := p.header(ctx, middle); {
		case isGone(err) || err == nil && header.Time < time:
			low = middle + 1
		case err != nil:
			return 0, err
		default:
			high = middle
		}
	}
	return high, nil
}
