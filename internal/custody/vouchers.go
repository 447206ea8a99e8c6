package custody

import (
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
	v.rows = append(v.rows, voucher{from, r.Job, r.Blocks.Within(r.Job.Blocks), r.Wrote, v.now})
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

// findings returns what pairs of vouchers say together. No finding has blocks of two lots,
// so a word that only the leader has heard holds up no other lot.
func (v *vouchers) findings() (found state.Findings) {
	lots := map[ranges.Range][]*voucher{}
	seen := map[state.Finding]bool{}
	for i := range v.rows {
		row := &v.rows[i]
		lot := row.job.Blocks
		if !row.job.stocks() {
			lot = lotRange(lotNumber(lot.Low))
		}
		lots[lot] = append(lots[lot], row)
		for _, other := range lots[lot] {
			for _, f := range v.together(row, other) {
				if !seen[f] && v.log.Membership.IsNews(f) {
					seen[f] = true
					found = append(found, f)
				}
			}
		}
	}
	return found
}

// together returns what two vouchers of one lot establish. They may be the same voucher.
func (v *vouchers) together(a, b *voucher) (found state.Findings) {
	readsBack := v.log.Membership.ReadsBack() // then every voucher is this node's own, and each witness reads for itself
	if a.wrote && b.wrote || !readsBack && !v.archivers.Pairs(a.from, b.from) {
		return nil
	}
	f := state.Finding{Fact: state.Stored, At: min(a.job.At, b.job.At), Store: v.name, Marker: v.record.Marker}
	if a.job.stocks() && v.unfitHeir() {
		return nil
	} else if a.job.stocks() {
		f.Fact = state.Stocked
		return state.Findings{f}
	} else if readsBack {
		f = state.Finding{Fact: state.Checked, At: f.At}
	}
	for _, f.Blocks = range a.blocks.Common(b.blocks).Minus(v.record.Has) {
		found = append(found, f)
	}
	return found
}
