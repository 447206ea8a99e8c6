package verify

import (
	"math/rand/v2"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A rota is the order in which one acceptor scrubs a store. It takes no cursor in the log, and no message.
//
// The heights are cut into lots, and the lots are dealt into as many shares as there are acceptors. In each pass an acceptor goes
// through one share, from a random lot. It begins with the share of its own place, and takes the next in each later pass.
//
// So the acceptors together cover a store in one pass, and each alone covers it in a round of passes, whatever the others do.
// Acceptors that are replaced before they end a pass read an even sample.
type rota struct {
	lotBlocks ledger.Height

	passes  int           // that have begun
	shares  ledger.Height // in this pass
	share   ledger.Height
	lots    ledger.Height // in the share
	at      ledger.Height // the next of those
	left    ledger.Height // of those
	pending []ranges.Range
}

// next returns the blocks to look at, of which the caller must take the bottom. It returns none at the end of a round.
func (r *rota) next(w *watch) ranges.Range {
	for {
		for ; len(r.pending) > 0; r.pending = r.pending[1:] {
			if had := w.has.Common(ranges.Ranges{}.With(r.pending[0])); len(had) > 0 {
				return had[0]
			}
		}
		switch {
		case r.left > 0:
			r.pending = []ranges.Range{r.nextLot()}
		case r.passes >= w.acceptors:
			r.passes = 0
			return ranges.Range{Low: 1}
		default:
			r.beginPass(w)
		}
	}
}

// take notes that the blocks below a height have been looked at.
func (r *rota) take(below ledger.Height) { r.pending[0].Low = below }

func (r *rota) beginPass(w *watch) {
	r.shares = ledger.Height(w.acceptors)                       //nolint:gosec // not negative
	r.share = ledger.Height((w.place + r.passes) % w.acceptors) //nolint:gosec // not negative
	r.passes++
	all := (w.top() + r.lotBlocks - 1) / r.lotBlocks
	r.lots = (all + r.shares - 1 - r.share) / r.shares
	r.left = r.lots
	if r.lots == 0 {
		return
	}
	// A store may have few lots. So the first is begun at a random block, and acceptors that share it read apart.
	r.at = rand.N(r.lots) //nolint:gosec // any place will do
	lot := r.nextLot()
	start := lot.Low + rand.N(min(lot.High, w.top())-lot.Low+1) //nolint:gosec // likewise
	r.pending = []ranges.Range{{Low: start, High: lot.High}, {Low: lot.Low, High: start - 1}}
}

func (r *rota) nextLot() ranges.Range {
	low := (r.at*r.shares+r.share)*r.lotBlocks + 1
	r.at, r.left = (r.at+1)%r.lots, r.left-1
	return ranges.Range{Low: low, High: low + r.lotBlocks - 1}
}
