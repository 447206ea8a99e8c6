// Package upload puts the log's new blocks in the stores, and finds which of them two hospitals have attested.
// docs/design/archive.md describes it. No append waits for anything here.
//
// Every node cuts the committed log into the same segments, and the membership gives each segment an uploader and
// a checker of different hospitals. Each signs a [ledger.Attestation]. A pair of signatures counts if it ends on
// this node's own chain. Blocks from before the present deal of the pairs may take a second checker.
// Who does the work is only an agreement among honest nodes: where it fails, a stand-in
// does the segment again.
//
// Each store has an [Uploader] of its own, with its own lock, turns and tasks. So a store that is slow or away holds up no other.
//
//	uploader.go  one store's loop
//	start.go     the block at which its work begins
//	sizes.go     what the cuts need to know of each block
//	cut.go       segments
//	rota.go      whose turn it is, and when the next stands in
//	notice.go    the message between archivers
//	claims.go    the signatures, and how they travel
//	work.go      starting this node's uploads and checks
//	transfer.go  doing them
//	ends.go      the certificates that keep segments from overlapping
//	ease.go      sparing the hospitals' appends, while the archivers are many
package upload

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// Config is what the uploads need of their node.
type Config struct {
	Stores  map[string]*archive.Archive // by name
	Lineage *ledger.Lineage
	Key     ed25519.PrivateKey
	Logger  *slog.Logger
	Chain   Chain

	// View is called many times a second for each store, and with no lock held.
	View func(store string) View
	// Changed is called when a store's attested blocks have changed. It must not block.
	Changed func()
	// Send never blocks, and may lose the frame.
	Send func(to ledger.Key, frame []byte)
	// Pressed reports whether the node is short of processor or link for its own hospital's work. It may be nil.
	Pressed func() bool
}

// A Chain gives the blocks that this node has committed.
type Chain interface {
	// Outline and Proposal ask no other node.
	Outline(ledger.Height) (*ledger.Block, error)
	Proposal(ledger.Height) (*ledger.Proposal, error)
	// Certificate returns nil if this node has none for just that block.
	Certificate(ledger.Height) *ledger.Certificate
	// Ancestor may ask other nodes and the stores.
	Ancestor(context.Context, ledger.Height) (*ledger.Header, error)
	// ReadFromNodes returns whole blocks, up to a certified one, from any node but never from a store.
	ReadFromNodes(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error)
}

// A View is what the node knows, at one moment, of the log and of one store.
type View struct {
	// Archivers is nil while this node is to do nothing for the store. Their deal must be no older than Committed.
	Archivers *custody.Archivers
	Committed ledger.Header
	KeepFrom  ledger.Height
	// Marker is the store's. It is zero while this node cannot find the store.
	Marker ledger.Hash
	// Settled is the blocks that need no upload: the store has them, or they are damaged and will be mended.
	Settled ranges.Ranges
}

// Progress is how far the uploads to one store have got. It is zero on a node that takes no part.
type Progress struct {
	// Attested is the blocks that pairs of signatures cover, in the store with that Marker, and that are not yet settled.
	Attested ranges.Ranges
	Marker   ledger.Hash
	// Lag is the age of the oldest entry that is waiting to be settled.
	Lag time.Duration
	// Failure is why this node's last upload or check failed, if that was lately.
	Failure error
}

// Uploads is one node's part in uploading to every store. It is safe for concurrent use.
type Uploads struct {
	stores map[string]*Uploader
}

// New does no I/O.
func New(config Config) *Uploads {
	s := &shared{config: config, self: ledger.KeyOf(config.Key), sizes: &sizes{outline: config.Chain.Outline}, easyPace: archive.NewPace(easyBytesPerSecond)}
	all := &Uploads{stores: map[string]*Uploader{}}
	for name, store := range config.Stores {
		all.stores[name] = newUploader(s, name, store)
	}
	return all
}

// shared is what a node's uploaders have in common.
type shared struct {
	config   Config
	self     ledger.Key
	sizes    *sizes
	easyPace *archive.Pace // the node has one link, however many stores there are
}

// Run does this node's part until ctx ends.
func (all *Uploads) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, u := range all.stores {
		running.Go(func() { u.run(ctx) })
	}
	running.Wait()
}

// Progress is cheap.
func (all *Uploads) Progress(store string) Progress {
	if u := all.stores[store]; u != nil {
		return *u.progress.Load()
	}
	return Progress{}
}

// Receive takes a frame for which [IsNotice] holds. It ignores a notice of a store that this node has no address for.
func (all *Uploads) Receive(from ledger.Key, frame []byte) error {
	var n notice
	if len(frame) > maxNoticeBytes || ledger.Unmarshal(frame, &n) != nil {
		return fmt.Errorf("a notice of attestations: %w", ledger.ErrMalformed)
	}
	if u := all.stores[n.Store]; u != nil {
		return u.hear(from, &n)
	}
	return nil
}
