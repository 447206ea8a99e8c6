package peer

import (
	"context"
	"log/slog"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

const WireVersion = 1

type Lane uint8

const (
	Control Lane = iota
	Blocks
	Batches
	History
)

type Config struct {
	Listen, Advertise string
	Credentials       *enrol.Credentials
	Log               ledger.Hash
	Logger            *slog.Logger
	Receive           func(from ledger.Key, lane Lane, frame []byte) error
}

type Network struct{}

func Listen(config Config) (*Network, error)                   { return &Network{}, nil }
func (n *Network) Send(to ledger.Key, lane Lane, frame []byte) {}
func (n *Network) Learn(key ledger.Key, address string)        {}
func (n *Network) Greet(ctx context.Context, address string) (ledger.Key, error) {
	return ledger.Key{}, nil
}
func (n *Network) Close() error { return nil }
