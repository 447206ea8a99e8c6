package route

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// Every acceptor learns of a commit from the votes themselves. So the nearest one can prove a pack sooner than a far leader can.
// That acceptor is the pack's watcher. The sponsor still sends its own proof, so a watcher that fails or lies costs nothing.

// leastSaving is how much shorter the round trip to a watcher must be than that to the sponsor, to be worth a second proof.
const leastSaving = 2 * time.Millisecond

// SetRoundTrip tells the router how far away an acceptor is.
func (l *Link) SetRoundTrip(d time.Duration) { l.roundTrip = d }

// watcher returns the nearest acceptor that stays and has not lagged, or nil if that is hardly nearer than the sponsor.
func (r *Router) watcher(sponsor *Link) (nearest *Link) {
	for _, l := range r.links {
		fit := r.tier(l) == staying && !l.missed && l.roundTrip+leastSaving <= sponsor.roundTrip
		if fit && (nearest == nil || l.roundTrip < nearest.roundTrip) {
			nearest = l
		}
	}
	return nearest
}

// OnlyWatches reports whether an acceptor was asked to watch a pack, and not to sponsor it.
func (r *Router) OnlyWatches(l *Link, p *ledger.Pack) bool {
	return slices.ContainsFunc(r.flights, func(f *flight) bool { return f.pack == p && f.sent[l]&(watching|sponsoring) == watching })
}
