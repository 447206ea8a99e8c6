package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/await"
)

// connectWhere dials until it has a connection, and returns how long that took. A dial that begins at some time takes as long as takes says.
func connectWhere(t *testing.T, takes func(at time.Duration) time.Duration) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		d := NewDialer(t.Context(), func(ctx context.Context, _ string) (net.Conn, error) {
			if !await.Sleep(ctx, takes(time.Since(began))) {
				return nil, ctx.Err()
			}
			conn, _ := net.Pipe()
			return conn, nil
		})
		for err := io.EOF; err != nil && took < time.Minute; took = time.Since(began) {
			_, err = d.Dial(t.Context(), "south:1")
		}
	})
	return took
}

func TestASlowDialOutlastsTheQuickOnes(t *testing.T) {
	for roundTrip, within := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, 11 * time.Second: 25 * time.Second} {
		if took := connectWhere(t, func(time.Duration) time.Duration { return roundTrip }); took > within {
			t.Errorf("at a round trip of %v there was no connection for %v", roundTrip, took)
		}
	}
}

func TestASlowDialDoesNotDelayTheReturnAfterACut(t *testing.T) {
	const cutFor = 31 * time.Second
	took := connectWhere(t, func(at time.Duration) time.Duration {
		if at < cutFor {
			return time.Hour
		}
		return time.Millisecond
	})
	if took > cutFor+quickDialTimeout {
		t.Errorf("it connected %v after the cut ended", took-cutFor)
	}
}

func TestASlowDialsConnectionIsClosedIfNoOneTakesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer theirs.Close()
		d := NewDialer(t.Context(), func(context.Context, string) (net.Conn, error) {
			time.Sleep(quickDialTimeout + time.Second)
			return ours, nil
		})
		if _, err := d.Dial(t.Context(), "south:1"); err == nil {
			t.Fatal("the call outlasted a quick dial")
		}
		_ = theirs.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := theirs.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the other end got %v", err)
		}
	})
}
