package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestALullEndsWithActivityOrTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := lull{activity: new(atomic.Uint64)}
		if l.lasts() {
			t.Error("the first turn is skipped")
		}
		l.end()
		l.activity.Add(1)
		l.begin()
		if l.lasts() {
			t.Error("a commit that came during a question is left waiting")
		}
		l.end()
		l.begin()
		if time.Sleep(idleEvery - time.Second); !l.lasts() {
			t.Error("an idle client asks early")
		}
		if time.Sleep(time.Second); l.lasts() {
			t.Error("an idle client has stopped asking")
		}
	})
}

func TestSurveysBackOff(t *testing.T) {
	p, start := newSurveyPace(), time.Now()
	for _, outage := range []time.Time{start, start.Add(time.Hour)} {
		var at []int
		for second := range 50 {
			if p.allow(outage.Add(time.Duration(second) * time.Second)) {
				at = append(at, second)
			}
		}
		if want := []int{0, 2, 6, 14, 30, 46}; !slices.Equal(at, want) {
			t.Errorf("surveys began at seconds %v, want %v", at, want)
		}
	}
}

func TestTheLimitsOnConnectingGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "n1.invalid:1"
		c := &Client{options: Options{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}}}
		for _, want := range []time.Duration{attemptTimeout, 2 * attemptTimeout} {
			began := time.Now()
			_, err := c.connect(t.Context(), "tcp", address, c.connectLimits(address).dial)
			if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != want {
				t.Errorf("a dial ended after %v, want %v: %v", time.Since(began), want, err)
			}
			conn, _ := net.Pipe()
			began = time.Now()
			_, err = handshake(t.Context(), conn, &tls.Config{ServerName: "n1"}, c.connectLimits(address).handshake)
			if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != want {
				t.Errorf("a handshake ended after %v, want %v: %v", time.Since(began), want, err)
			}
		}
	})
}
