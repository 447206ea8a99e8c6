package client_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A slowLog holds up whoever logs a warning, as a busy machine might.
type slowLog struct{ slog.Handler }

func (slowLog) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (slowLog) Handle(context.Context, slog.Record) error {
	time.Sleep(500 * time.Millisecond)
	return nil
}

// The first node's answer comes just as another node is asked, so that attempt outlives its page. The race detector is the judge.
func TestChartersSharesNothingWithAnAbandonedAttempt(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 3)
	c := f.dial(client.Options{Logger: slog.New(slowLog{slog.DiscardHandler})})
	f.nodes[1].kill()
	f.nodes[2].kill()
	f.mu.Lock()
	latest := f.log.Head().Charter
	time.AfterFunc(450*time.Millisecond, f.mu.Unlock)
	check(t, c.Charters(deadline(t), latest, ledger.Round{}, func([]*ledger.Charter) error { return nil }))
}
