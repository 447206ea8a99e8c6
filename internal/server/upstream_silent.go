package server

import (
	"context"
	"net/http"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/follow"
)

// A forwarded call may be slow because the whole log is, and more copies of it would then only add to the load.
// So the node pings the acceptor, which needs no quorum to answer. The call is repeated early only if another acceptor answers a ping first.

const (
	// pingEvery is how long a call waits before its acceptor is pinged, and then between pings.
	pingEvery = 75 * time.Millisecond
	// pingHeadStart is how long that acceptor has before all the others are pinged too.
	pingHeadStart = 100 * time.Millisecond
)

func (u *upstream) crowding() time.Duration {
	if u.packerCrowding == nil {
		return 0
	}
	return u.packerCrowding()
}

// stretched lengthens a wait on a crowded log, where a thousand nodes would all ping and ask again at the same moment.
func (u *upstream) stretched(wait time.Duration) time.Duration { return wait + 2*u.crowding() }

// watch sends a live acceptor to found if the given one falls silent before ctx ends. Calls that wait together share their pings.
func (u *upstream) watch(ctx context.Context, asked follow.Contact, found chan<- follow.Contact) {
	for waiting := true; waiting; waiting = await.Sleep(ctx, u.stretched(pingEvery)) {
		race := u.pings.DoChan(string(asked.Key[:]), func() (any, error) { return u.firstToAnswer(ctx, asked), nil })
		select {
		case <-ctx.Done():
			return
		case result := <-race:
			if first := result.Val.(follow.Contact); first != asked {
				found <- first
				return
			}
		}
	}
}

// firstToAnswer returns the acceptor that answers a ping first, or the favourite if none does.
func (u *upstream) firstToAnswer(ctx context.Context, favourite follow.Contact) follow.Contact {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), u.stretched(upstreamTimeout))
	defer cancel()
	defer context.AfterFunc(u.open, cancel)()
	all := u.acceptors()
	answered := make(chan follow.Contact, len(all))
	for _, to := range all {
		go func() {
			if (to == favourite || await.Sleep(ctx, u.stretched(pingHeadStart))) && u.ping(caller(ctx).Hospital, to) {
				answered <- to
			}
		}()
	}
	select {
	case first := <-answered:
		return first
	case <-ctx.Done():
		return favourite
	}
}

// ping reports whether an acceptor answers, whatever it says. The node pings in its own name, on a hospital's connection.
// A ping that has lost its race goes on, so that the next need not connect again.
func (u *upstream) ping(hospital string, to follow.Contact) bool {
	own := &call{caller: enrol.Identity{Hospital: hospital}}
	ctx, cancel := context.WithTimeout(context.WithValue(u.open, callKey{}, own), api.HandshakeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+to.ClientAddress+"/healthz", nil)
	if err != nil || to.ClientAddress == "" || u.barred(to.Key) {
		return false
	}
	response, err := u.do(request, to.Key)
	return err == nil && response.Body.Close() == nil
}

// startAt asks a live acceptor, which becomes the upstream if it answers before the silent one.
func (ts *tries[T]) startAt(live, silent follow.Contact) {
	u := ts.upstream
	a := u.reach(live)
	ts.run(&try[T]{to: a, adopt: func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.current == nil || u.current.Contact == silent {
			u.current = a
		}
	}})
}
