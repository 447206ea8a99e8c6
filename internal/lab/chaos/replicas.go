package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/ledger"
)

const (
	// relayReplicas is enough that at least six have another replica as their planned parent.
	relayReplicas = 13
	// maxFollow bounds one read of a ward's, so that its sum is checked soon.
	maxFollow = 20 * time.Second
)

// A ward is a writer and two readers that use one replica alone, as a hospital's systems do.
type ward struct {
	*traffic
	replica string

	servedSince atomic.Int64  // when the latest new append began that had its receipt, and then a fresh read
	followed    atomic.Uint64 // the position that its live reader wants next
}

// addWards gives each replica of a relay run its ward.
func (r *run) addWards() {
	if !r.Relay {
		return
	}
	for _, name := range r.cluster.Names()[r.Acceptors+wantSpares:] {
		w := &ward{traffic: r.traffic, replica: name}
		r.wards = append(r.wards, w)
		w.spawn(w.write)
		w.spawn(w.follow)
	}
}

func (w *ward) write(r *rand.Rand) {
	s := w.newScript(r, pick(r, hospitals), "ward")
	s.fetched = true
	for w.rest(r, 1) {
		c := w.dial(s.hospital, w.replica, timeout)
		if c == nil {
			continue
		}
		for rd := (reader{traffic: w.traffic, client: c, node: w.replica}); w.rest(r, 2); {
			since, next := w.history.Now(), s.sent.Load()+1+r.Uint64N(maxBurst/4)
			s.sendRun(c, w.replica, s.acked.Load()+1, int(min(next-s.acked.Load(), maxBurst)))
			if s.acked.Load() == next && rd.read(w.ctx, client.Query{Last: 1, Fresh: true}, nil).Error == "" {
				raise(&w.servedSince, since)
			}
		}
		c.Close()
		s.keepReceipt(c)
	}
}

func (w *ward) follow(r *rand.Rand) {
	for w.rest(r, 1) {
		if rd := w.newReader(r, w.replica); rd != nil {
			ctx, cancel := context.WithTimeout(w.ctx, upTo(r, maxFollow))
			rd.read(ctx, client.Query{From: ledger.Position(w.followed.Load()), Follow: true}, func() { w.followed.Add(1) })
			cancel()
			rd.client.Close()
		}
	}
}

// demandWards requires that each replica that is not itself out serves its ward, whatever has become of its
// parents and its upstream. A thin link excuses its own replica too, since it may carry less than the log.
func (r *run) demandWards(ctx context.Context, since int64) error {
	asked, known, excused := r.history.Now(), r.traffic.known.Load(), r.out()
	for _, f := range r.active {
		if f.kind == "thin-link" {
			excused = append(excused, f.at...)
		}
	}
	for _, w := range r.wards {
		if slices.Contains(excused, w.replica) {
			continue
		}
		served, err := r.await(ctx, asked, ProgressLimit, func() bool { return w.servedSince.Load() > since && w.followed.Load() >= known })
		if err != nil {
			return err
		} else if !served {
			return r.breach(check.Progress, "%s did not serve its ward for %v with %v out: its last append and fresh read began at %.3f, and its reader is at %d of %d",
				w.replica, ProgressLimit, r.out(), float64(w.servedSince.Load()-r.began)/1e6, w.followed.Load(), known)
		}
		if waited := (r.history.Now() - asked) / 1000; waited > r.result.LongestReplicaStallMS {
			r.result.LongestReplicaStallMS = waited
			r.note("  %s served its ward after %d ms more", w.replica, waited)
		}
	}
	return nil
}
