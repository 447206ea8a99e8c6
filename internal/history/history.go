// Package history looks after the committed log behind the tip.
package history

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"example.com/kestrel/internal/paxos"
	"example.com/kestrel/internal/store"
	"example.com/kestrel/ledger"
)

type Config struct {
	Store       *store.Store
	Lineage     *ledger.Lineage
	Self        ledger.Key
	Status      func() *paxos.Status
	Send        func(to ledger.Key, frame []byte)
	RetainBytes int64
	RetainAge   time.Duration
	Discard     bool
	Archive     string
	Logger      *slog.Logger
}

type GoneError struct{ First ledger.Position }

func (e *GoneError) Error() string { return fmt.Sprint(e.First) }

type History struct{}

func New(c Config) (*History, error)                           { return &History{}, nil }
func (h *History) Run(ctx context.Context)                     {}
func (h *History) Receive(from ledger.Key, frame []byte) error { return nil }
func (h *History) Holding() paxos.Holding                      { return paxos.Holding{} }
func (h *History) Problems() []string                          { return nil }
func (h *History) Read(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) { return nil, store.ErrMissing }
func (h *History) Locate(ctx context.Context, p ledger.Position) (ledger.Height, error) { return 0, store.ErrMissing }
