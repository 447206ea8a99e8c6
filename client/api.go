package client

import (
	"context"
	"iter"
	"time"

	"example.com/kestrel/ledger"
)

// Options adjusts a client. The zero value suits most.
type Options struct {
	// Node, if set, names the only node to use.
	Node string
	// Timeout is how long appends, reads and replacements go on without progress
	// before they fail with a retryable error. Zero means for ever.
	Timeout time.Duration
}

// A Client is a connection to a cluster. It is safe for concurrent use.
type Client struct{}

// Dial returns once a node has answered. ctx bounds only that wait.
func Dial(ctx context.Context, profile *Profile, options Options) (*Client, error) {
	return nil, ErrUnavailable
}

// Close ends every call in progress. Appends still waiting end with ErrOutcomeUnknown.
func (c *Client) Close() error { return nil }

// MaxInFlight bounds one writer's unacknowledged entries.
const MaxInFlight = 1 << 14

// A Writer is one ordered sequence of entries. It is safe for concurrent use.
type Writer struct{}

// NewWriter returns a writer with a made-up id. It costs no round trip.
func (c *Client) NewWriter() *Writer { return nil }

// ResumeWriter returns the writer with the given id, whose next entry takes sequence number next (1 for a new id).
func (c *Client) ResumeWriter(id string, next uint64) (*Writer, error) { return nil, nil }

// ID returns the writer's id.
func (w *Writer) ID() string { return "" }

// Append sends one entry and waits for its verified receipt. The key may be empty.
func (w *Writer) Append(ctx context.Context, key string, payload []byte) (*ledger.Receipt, error) {
	return nil, nil
}

// Send queues one entry, blocking only while too much is in flight. Unless it returns an error, done is called
// exactly once, in the writer's order, on a goroutine of the client's: it must not block. The payload is copied.
func (w *Writer) Send(ctx context.Context, key string, payload []byte, done func(*ledger.Receipt, error)) error {
	return nil
}

// Flush waits until done has returned for everything sent so far.
func (w *Writer) Flush(ctx context.Context) error { return nil }

// WithLineage returns the receipt with its Lineage filled in, so that it can be checked against genesis alone.
func (c *Client) WithLineage(receipt *ledger.Receipt) *ledger.Receipt { return nil }

// A Query says what to read. The zero value reads the whole log as one node has it.
type Query struct {
	From   ledger.Position
	Last   uint64 // if not 0, start this many entries before the end instead of at From
	Limit  uint64 // if not 0, stop after this many entries
	Fresh  bool   // include every append acknowledged before the read began
	Follow bool   // wait for new entries instead of stopping at the end
}

// An Entry is a verified entry and its position.
type Entry struct {
	Position ledger.Position
	ledger.Entry
}

// Read yields verified entries, in order and with no gaps. An error is the last thing yielded.
func (c *Client) Read(ctx context.Context, query Query) iter.Seq2[Entry, error] { return nil }

// Status is one node's view of the cluster.
type Status struct {
	Node         string // who answered
	Leader       string // empty if there is none
	Acceptors    []string
	Matchmakers  []string
	Spares       []string
	NextPosition ledger.Position
	Healthy      bool
	Problems     []string
}

// Status returns the leader's view if it can be had, and otherwise the best other one.
func (c *Client) Status(ctx context.Context) (*Status, error) { return nil, ErrUnavailable }

// A Swap gives every part of the node named Old to the one named New.
type Swap struct{ Old, New string }

// Progress says how far a replacement has got. The durations count from the request, and are 0 until then.
type Progress struct {
	Switched time.Duration // when the new members had taken over
	Released time.Duration // when the old ones could be switched off
	Waiting  string        // what it waits for, in words
}

// Replace makes the swaps in one change, and returns when the old nodes are released. report may be nil.
func (c *Client) Replace(ctx context.Context, swaps []Swap, report func(Progress)) (Progress, error) {
	return Progress{}, nil
}
