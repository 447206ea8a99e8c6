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

// Append is [client.Writer.Append].
func (a *Appender) Append(ctx context.Context, key string, payload []byte) (*ledger.Receipt, error) {
	return a.withWriter(ctx, func(w *client.Writer) (*ledger.Receipt, error) { return w.Append(ctx, key, payload) })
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
