package ask_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/await"
)

// A pacedAnswer is a number of pieces of one size, each after a pause.
type pacedAnswer struct {
	pieces, bytes int
	pause         time.Duration
}

func (a pacedAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for i := 0; i < a.pieces && await.Sleep(r.Context(), a.pause); i++ {
			_, _ = w.Write(make([]byte, a.bytes)) // the reader has any error
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func (a pacedAnswer) fetch(ctx context.Context) (int64, error) {
	response, err := ask.Transport{RoundTripper: a}.RoundTrip(new(http.Request).WithContext(ctx))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return io.Copy(io.Discard, response.Body)
}

func TestALimitWaitsForAnAnswerThatIsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := func(ctx context.Context) (int64, error) {
			defer time.Sleep(time.Second) // to check it
			return pacedAnswer{16, 64 << 10, 2 * time.Second}.fetch(ctx)
		}
		n, err := ask.Within(t.Context(), 5*time.Second, func(ctx context.Context) (int64, error) { return ask.Within(ctx, 3*time.Second, inner) })
		if n != 1<<20 || err != nil {
			t.Errorf("it got %d bytes, and %v", n, err)
		}
	})
}

func TestNeitherATrickleNorOneAnswerAfterAnotherPutsALimitOff(t *testing.T) {
	for name, answer := range map[string]pacedAnswer{
		"a trickle":     {1000, 100, 100 * time.Millisecond},
		"large answers": {2, 64 << 10, 100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := ask.Within(t.Context(), 3*time.Second, func(ctx context.Context) (n int64, err error) {
				for err == nil && time.Since(began) < time.Minute {
					n, err = answer.fetch(ctx)
				}
				return n, err
			})
			if took := time.Since(began); !errors.Is(err, ask.ErrSilent) || took > 4*time.Second {
				t.Errorf("%s: it ended after %v, with %v", name, took, err)
			}
		})
	}
}

func TestAnAnswerThatIsArrivingIsHedgedEverMoreSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := ask.NewHedged[int, int64]()
		defer h.End()
		h.Try(t.Context(), 0, pacedAnswer{16, 64 << 10, 3 * time.Second}.fetch)
		for _, want := range []time.Duration{time.Second, 12 * time.Second} {
			time.Sleep(2 * time.Second)
			if got := h.Delay(time.Second); got != want {
				t.Errorf("the delay is %v, not %v", got, want)
			}
		}
	})
}
