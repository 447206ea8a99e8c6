package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/ledger"
)

// A delay answers each request after that long.
type delay time.Duration

func (d delay) RoundTrip(r *http.Request) (*http.Response, error) {
	if !await.Sleep(r.Context(), time.Duration(d)) {
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// forwardAmong times a call that takes an acceptor so long, when the first few of seven that the node would try are paused.
func forwardAmong(t *testing.T, paused int, work time.Duration) (took time.Duration, calls int64) {
	var all []follow.Contact
	for i := range 7 {
		all = append(all, follow.Contact{Key: ledger.Key{byte(i)}, ClientAddress: fmt.Sprintf("n%d.invalid", i)})
	}
	var silent []ledger.Key
	for left := range paused {
		silent = append(silent, dealt(all, 0, left).Key)
	}
	roundTrip := func(to ledger.Key) time.Duration {
		if slices.Contains(silent, to) {
			return time.Hour
		}
		return 30 * time.Millisecond
	}
	u := &upstream{
		acceptors: func() []follow.Contact { return all },
		rank:      func() int { return 0 },
		barred:    func(ledger.Key) bool { return false },
		newTransport: func(to ledger.Key) *http.Transport {
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetHTTP1(true)
			transport.RegisterProtocol("https", delay(roundTrip(to)))
			return transport
		},
	}
	u.open, u.shut = context.WithCancel(t.Context())
	defer u.close()
	var made atomic.Int64
	began := time.Now()
	_, err := forward(context.WithValue(t.Context(), callKey{}, new(call)), u, upstreamTimeout, func(ctx context.Context, a *acceptor) (bool, error) {
		made.Add(1)
		return await.Sleep(ctx, roundTrip(a.Key)+work), ctx.Err()
	})
	if err != nil {
		t.Error(err)
	}
	if slices.Contains(silent, u.pick().Key) {
		t.Error("the next call would go to a paused acceptor")
	}
	return time.Since(began), made.Load()
}

func TestThreeSilentAcceptorsCostAForwardedCallLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if took, _ := forwardAmong(t, 3, 0); took > 300*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestASlowLogIsNotSentAForwardedCallAgainEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, calls := forwardAmong(t, 0, 900*time.Millisecond); calls != 1 {
			t.Errorf("it was sent %d times", calls)
		}
	})
}
