package hl7

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A touchyListener refuses Ann's order for good, and takes any other.
type touchyListener struct {
	restart time.Duration // if set, Ann's order takes it down for so long
	gap     time.Duration // it closes a connection unread that comes this soon after the last has ended
	idleNAK bool          // the first answer on a connection that has been idle is to no message
	proxied bool          // while it is down, connections are taken and closed

	dropsOnce string // it hangs up on the first message that ends so

	mu        sync.Mutex
	downUntil time.Time
	ended     time.Time
}

func (l *touchyListener) dial(context.Context) (net.Conn, error) {
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	down := time.Now().Before(l.downUntil)
	if down && !l.proxied {
		return nil, errors.New("refused")
	}
	ours, theirs := net.Pipe()
	if down || time.Since(l.ended) < l.gap {
		return ours, theirs.Close()
	}
	go func() {
		crashed := l.serve(theirs)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.ended = time.Now(); crashed {
			l.downUntil = l.ended.Add(l.restart)
		}
		_ = theirs.Close()
	}()
	return ours, nil
}

func (l *touchyListener) serve(conn net.Conn) (crashed bool) {
	for r, last := bufio.NewReader(conn), time.Now(); awaitFrame(r) == nil; last = time.Now() {
		text, _ := readFrame(r, nil)
		reply := split(string(text)).ack(answer{status: "AA"})
		switch ann := strings.HasSuffix(string(text), "ann"); {
		case l.dropsOnce != "" && strings.HasSuffix(string(text), l.dropsOnce):
			l.dropsOnce = ""
			return false
		case l.idleNAK && time.Since(last) > time.Second:
			reply = "MSH|^~\\&\rMSA|AR|"
		case ann && l.restart > 0:
			return true
		case ann:
			reply = split(string(text)).ack(answer{status: "AE"})
		}
		_ = writeFrame(conn, reply)
	}
	return false
}

// Orders are waiting for a retry, while a third patient's flow. Only Ann's may be given up, and Bob's must be delivered.
func TestOnlyAMessageThatTheListenerWillNotTakeIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		listener *touchyListener
		ann      uint64
	}{
		"Ann's order crashes a listener that is slow to start": {&touchyListener{restart: 4 * time.Second}, 1},
		"the listener needs a moment between connections":      {&touchyListener{gap: 20 * time.Millisecond}, 1},
		"the listener needs a second between connections":      {&touchyListener{gap: time.Second}, 1},
		"an idle connection has a stale answer on it":          {&touchyListener{idleNAK: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: c.listener.dial}}, failures: map[string]failure{}}
				defer d.listeners[0].hangUp()
				check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
				for _, file := range []string{"2-bob", "1-ann"}[:1+c.ann] {
					check(t, os.WriteFile(filepath.Join(d.undelivered.waitingDir, file+".hl7"), []byte(anOrder+file), 0o600))
				}
				for range 3 + maxTries { // a try in doubt, a first failure, the strikes, and a round for Bob
					check(t, d.deliverByPatient(t.Context(), []outgoing{{name: "3-cat.hl7", text: anOrder + "cat"}}))
					time.Sleep(5 * time.Second)
					check(t, d.retryWaiting(t.Context()))
					time.Sleep(5 * time.Second)
				}
				givenUp, _ := filepath.Glob(filepath.Join(d.undelivered.givenUpDir, "*ann*"))
				if lag := d.lag(); lag.GivenUp != c.ann || len(givenUp) != int(c.ann) || lag.Waiting != 0 {
					t.Errorf("the lag is %+v, and of Ann's %v is given up", lag, givenUp)
				}
			})
		})
	}
}

// round delivers a third patient's order, and later retries those that wait.
func round(t *testing.T, d *delivery) {
	t.Helper()
	check(t, d.deliverByPatient(t.Context(), []outgoing{{name: "3-cat.hl7", text: anOrder + "cat"}}))
	time.Sleep(5 * time.Second)
	check(t, d.retryWaiting(t.Context()))
	time.Sleep(10 * time.Second)
}

func waitingFor(t *testing.T, l *touchyListener, files ...string) *delivery {
	t.Helper()
	d := &delivery{Outbound: Outbound{ByPatient: true, Logger: slog.New(slog.DiscardHandler)}, listeners: []listenerConn{{dial: l.dial}}, failures: map[string]failure{}}
	t.Cleanup(d.listeners[0].hangUp)
	check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
	for _, file := range files {
		check(t, os.WriteFile(filepath.Join(d.undelivered.waitingDir, file+".hl7"), []byte(anOrder+file), 0o600))
	}
	return d
}

// No pause is long enough for this listener, so only a sound connection will do.
func TestAMessageThatWasDroppedOnceGetsASoundConnectionAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := waitingFor(t, &touchyListener{gap: 3 * time.Second, dropsOnce: "bob"}, "2-bob")
		for range 3 + maxTries {
			round(t, d)
		}
		if lag := d.lag(); lag.GivenUp != 0 || lag.Waiting != 0 {
			t.Errorf("the lag is %+v", lag)
		}
	})
}

// Each round tries Bob's order just after Ann's has taken the listener down.
func TestBehindAProxyACrashCountsOnlyAgainstItsOwnMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := waitingFor(t, &touchyListener{restart: 8 * time.Second, proxied: true}, "1-ann", "2-bob")
		for range 3 + maxTries {
			round(t, d)
		}
		givenUp, _ := filepath.Glob(filepath.Join(d.undelivered.givenUpDir, "*ann*"))
		if lag := d.lag(); lag.GivenUp != 1 || len(givenUp) != 1 || lag.Waiting != 0 {
			t.Errorf("the lag is %+v, and of Ann's %v is given up", lag, givenUp)
		}
	})
}
