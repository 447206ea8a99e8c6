package packer_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// A contestedLog shows its blocks to a node's turns.
type contestedLog struct {
	packer.Turns
	log      *ledgertest.Log
	sequence uint64
}

func (l *contestedLog) entry(key string, since *ledger.Mark) ledger.Entry {
	e := ledgertest.Entry(l.sequence+1, "order")
	e.Key, e.Condition = key, since
	return e
}

func (l *contestedLog) add(since *ledger.Mark) {
	l.Commit([]*state.Block{l.log.Add(state.Controls{}, l.entry("ann", since))})
	l.sequence++
}

func (l *contestedLog) mark() *ledger.Mark {
	head := l.log.Head()
	return &ledger.Mark{Position: head.End()}
}

// lose has a plain entry come between a lookup and its append, so many times.
func (l *contestedLog) lose(times int) {
	for range times {
		mark := l.mark()
		l.add(nil)
		l.add(mark)
	}
}

func (l *contestedLog) wantPause(t *testing.T, system string, e ledger.Entry, copies int, want time.Duration) {
	t.Helper()
	began := time.Now()
	l.Wait(t.Context(), system, slices.Repeat([][]byte{ledger.Marshal(&e)}, copies))
	if got := time.Since(began); got != want {
		t.Errorf("%s waits %v, want %v", system, got, want)
	}
}

func TestOnlyAFlooderPausesAndOnlyUntilAConditionHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &contestedLog{log: ledgertest.New(1, 3, 0)}
		l.lose(2)
		l.add(&ledger.Mark{}) // a stale mark is no sign of starvation
		l.wantPause(t, "flooder", l.entry("ann", nil), 100, 0)
		l.lose(1)
		l.wantPause(t, "ward", l.entry("ann", nil), 1, 0)
		l.wantPause(t, "flooder", l.entry("bob", nil), 100, 0)
		l.wantPause(t, "racer", l.entry("ann", l.mark()), 100, 0)
		flood := l.entry("ann", nil)
		time.AfterFunc(40*time.Millisecond, func() { l.add(l.mark()) })
		l.wantPause(t, "flooder", flood, 1, 40*time.Millisecond)
		l.wantPause(t, "flooder", flood, 100, 0)
	})
}

func TestFeignedStarvationTakesATenthOfAFloodersTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &contestedLog{log: ledgertest.New(1, 3, 0)}
		for range 2 {
			l.lose(3)
			l.wantPause(t, "flooder", l.entry("ann", nil), 100, time.Second)
			for range 10 {
				l.lose(3)
				l.wantPause(t, "flooder", l.entry("ann", nil), 100, 0)
				time.Sleep(time.Second)
			}
		}
	})
}

// The count of a system's entries lasts as long as the contest, and a rival that loses on purpose keeps that open.
func TestKnownBugFeignedStarvationPausesOrdinaryOrders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &contestedLog{log: ledgertest.New(1, 3, 0)}
		for order := range 20 { // one a minute
			for range 60 {
				l.lose(1)
				time.Sleep(time.Second)
			}
			var wait time.Duration
			if order >= 16 {
				wait = time.Second
			}
			l.wantPause(t, "ward", l.entry("ann", nil), 1, wait)
		}
	})
}
