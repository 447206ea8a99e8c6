package bridge

import (
	"context"
	"errors"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A Cluster is all that a bridge asks of the log.
type Cluster struct {
	*client.Client
	*Appender
}

// An Appender gives each append in flight a writer of its own, so that no patient's condition holds up another's.
type Appender struct {
	client *client.Client
	idle   chan *client.Writer
}

// NewAppender returns an appender for a caller that has at most so many appends in flight.
func NewAppender(c *client.Client, inFlight int) *Appender {
	return &Appender{client: c, idle: make(chan *client.Writer, inFlight)}
}

// AppendIf is [client.Writer.AppendIf].
func (a *Appender) AppendIf(ctx context.Context, key string, since ledger.Mark, payload []byte) (*ledger.Receipt, error) {
	return a.withWriter(ctx, func(w *client.Writer) (*ledger.Receipt, error) { return w.AppendIf(ctx, key, since, payload) })
}

// An Entry is a key and a payload to append.
type Entry struct {
	Key     string
	Payload []byte
}

// Append appends one or more entries by one writer, so that none lands before or without an earlier one. It waits once, for the last.
func (a *Appender) Append(ctx context.Context, entries ...Entry) error {
	_, err := a.withWriter(ctx, func(w *client.Writer) (*ledger.Receipt, error) {
		last := len(entries) - 1
		for _, e := range entries[:last] {
			if err := w.Send(ctx, e.Key, e.Payload, func(*ledger.Receipt, error) {}); err != nil { // a later failure stops the writer
				return nil, err
			}
		}
		return w.Append(ctx, entries[last].Key, entries[last].Payload)
	})
	return err
}

func (a *Appender) withWriter(ctx context.Context, write func(*client.Writer) (*ledger.Receipt, error)) (_ *ledger.Receipt, err error) {
	var writer *client.Writer
	select {
	case writer = <-a.idle:
	default:
		if writer, err = a.client.NewWriter(ctx); err != nil {
			return nil, err
		}
	}
	receipt, err := write(writer)
	if err == nil || errors.Is(err, client.ErrConditionFailed) { // any other error stops the writer
		a.idle <- writer
	}
	return receipt, err
}

// DecideAgain reports whether the caller of [Appender.AppendIf] should look the patient up, and judge its request afresh.
func DecideAgain(err error) bool {
	return errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrExpired)
}

// ClientEnded reports whether an error has left the client unable to serve any request.
func ClientEnded(err error) bool {
	return errors.Is(err, client.ErrForked) || errors.Is(err, client.ErrNewEra) || errors.Is(err, client.ErrClosed)
}
