package custody

import (
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// voucherLasts is how long an acceptor remembers a worker's word after it last heard it.
	voucherLasts = 20 * time.Second
	// maxVouchers bounds what one archiver can make it remember of one store.
	maxVouchers = 128
)

// vouchers is an acceptor's table of what the workers have said of one store, and the log has yet to record.
type vouchers struct {
	*store
	rows []voucher // oldest first
}

// A voucher is one archiver's word that the store had some blocks of one lot, or was stocked, after the log had reached a height.
type voucher struct {
	from    ledger.Key
	job     Job
	blocks  ranges.Ranges
	wrote   bool
	heardAt time.Duration
}

func (v *vouchers) add(from ledger.Key, r Report) {
	if !v.witnesses() || !v.archivers.Has(from) || r.Job.At > v.log.Height { // a date that is to come may be false, and a true one is repeated
		return
	}
	v.rows = slices.DeleteFunc(v.rows, func(row voucher) bool { return row.from == from && row.job == r.Job })
	oldest, count := -1, 0
	for i, row := range slices.Backward(v.rows) {
		if row.from == from {
			oldest, count = i, count+1
		}
	}
	if count == maxVouchers {
		v.rows = slices.Delete(v.rows, oldest, oldest+1)
	}
	// A block that is yet to come may be of a later deal.
	v.rows = append(v.rows, voucher{from, r.Job, r.Blocks.Within(r.Job.Blocks).Within(below(v.log.Height + 1)), r.Wrote, v.now})
}

func (v *vouchers) expire() {
	v.rows = slices.DeleteFunc(v.rows, func(row voucher) bool {
		return v.now > row.heardAt+voucherLasts || !row.job.stocks() && len(row.blocks.Minus(v.record.Has)) == 0
	})
}

// retract forgets what was said of some blocks that this node has since found wanting.
func (v *vouchers) retract(missing ranges.Ranges) {
	for i := range v.rows {
		v.rows[i].blocks = v.rows[i].blocks.Minus(missing)
	}
}

// findings returns what the vouchers say together. No finding has blocks of two lots,
// so a word that only the leader has heard holds up no other lot.
func (v *vouchers) findings() (found state.Findings) {
	seen := map[state.Finding]bool{}
	establish := func(job Job, at ledger.Height, blocks ranges.Ranges) {
		for _, f := range v.findingsOf(job, at, blocks) {
			if !seen[f] && v.log.Membership.IsNews(f) {
				seen[f] = true
				found = append(found, f)
			}
		}
	}
	lots := map[ranges.Range][]*voucher{}
	for i := range v.rows {
		row := &v.rows[i]
		lot := row.job.Blocks
		if !row.job.stocks() {
			lot = lotRange(lotNumber(lot.Low))
		}
		lots[lot] = append(lots[lot], row)
		for _, other := range lots[lot] {
			establish(row.job, min(row.job.At, other.job.At), v.byPair(row, other))
		}
		if lot.Low < v.archivers.PairsFrom() {
			establish(row.job, row.job.At, v.byThree(lots[lot], row.job.At))
		}
	}
	return found
}

// covers returns the blocks that a voucher speaks of. The block 0 stands for the objects that are no segments.
func (row *voucher) covers() ranges.Ranges {
	if row.job.stocks() {
		return ranges.Ranges{{}}
	}
	return row.blocks
}

// byPair returns what two vouchers of one lot establish. They may be the same voucher.
func (v *vouchers) byPair(a, b *voucher) ranges.Ranges {
	if a.wrote && b.wrote {
		return nil
	}
	both := a.covers().Common(b.covers())
	if v.log.Membership.ReadsBack() { // then every voucher is this node's own, and each witness reads for itself
		return both
	}
	return both.Common(v.archivers.pairCovers(a.from, b.from))
}

// byThree returns what three hospitals have vouched for in one lot and under one date, if two of them have read it back.
func (v *vouchers) byThree(rows []*voucher, at ledger.Height) ranges.Ranges {
	vouched, read := map[string]ranges.Ranges{}, map[string]ranges.Ranges{}
	for _, row := range rows {
		if hospital, ok := v.archivers.hospitals[row.from]; ok && row.job.At == at {
			vouched[hospital] = vouched[hospital].Union(row.covers())
			if !row.wrote {
				read[hospital] = read[hospital].Union(row.covers())
			}
		}
	}
	byEnough := ranges.InAtLeast(hospitalsAcrossDeals, slices.Collect(maps.Values(vouched)))
	return byEnough.Common(ranges.InAtLeast(hospitalsAcrossDeals-1, slices.Collect(maps.Values(read))))
}

// findingsOf returns the findings that some established blocks of a job come to.
func (v *vouchers) findingsOf(job Job, at ledger.Height, blocks ranges.Ranges) (found state.Findings) {
	f := state.Finding{Fact: state.Stored, At: at, Store: v.name, Marker: v.record.Marker}
	switch {
	case len(blocks) == 0, job.stocks() && v.unfitHeir():
		return nil
	case job.stocks():
		f.Fact = state.Stocked
		return state.Findings{f}
	case v.log.Membership.ReadsBack():
		f = state.Finding{Fact: state.Checked, At: at}
	}
	for _, f.Blocks = range blocks.Minus(v.record.Has) {
		found = append(found, f)
	}
	return found
}
