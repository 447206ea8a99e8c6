package client_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

// The contexts here last a minute, so only the client's own timeout can end a call in time.
func TestEveryCallHonoursItsTimeout(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 3)
	operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Writer: true, Reader: true, Operator: true})
	f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
	c := f.dial(client.Options{Timeout: 2 * time.Second})
	for _, n := range f.nodes {
		n.hangs.Store(true)
	}
	reading := func(query client.Query) func(context.Context) error {
		return func(ctx context.Context) (err error) {
			for _, err = range c.Read(ctx, query) { //nolint:revive // only the last error matters
			}
			return err
		}
	}
	var calls sync.WaitGroup
	for name, call := range map[string]func(context.Context) error{
		"Read":          reading(client.Query{}),
		"Read fresh":    reading(client.Query{Fresh: true, Key: "k"}),
		"Read followed": reading(client.Query{Follow: true, Since: time.Now()}),
		"End":           func(ctx context.Context) error { return second(c.End(ctx, false)) },
		"Head":          func(ctx context.Context) error { return second(c.Head(ctx)) },
		"NewWriter":     func(ctx context.Context) error { return second(c.NewWriter(ctx)) },
		"Append":        func(ctx context.Context) error { return second(resume(t, c, "w", 1).Append(ctx, "", []byte("order"))) },
		"LastSequence":  func(ctx context.Context) error { return second(c.LastSequence(ctx, "w")) },
		"Status":        func(ctx context.Context) error { return second(c.Status(ctx)) },
		"Evidence":      func(ctx context.Context) error { return c.Evidence(ctx, "n2", io.Discard) },
		"Actions":       func(ctx context.Context) error { _, _, err := c.Actions(ctx); return err },
		"Replace": func(ctx context.Context) error {
			return second(c.Replace(ctx, []client.Swap{{Old: "n2", New: "n1"}}, nil))
		},
		"Cancel": func(ctx context.Context) error { return c.Cancel(ctx, "n2") },
		"Revoke": func(ctx context.Context) error { return second(c.Revoke(ctx, ledger.Key{1})) },
	} {
		calls.Go(func() {
			ctx := deadline(t)
			if err := call(ctx); !client.Retryable(err) || ctx.Err() != nil {
				t.Errorf("%s ended in %v", name, errors.Join(err, ctx.Err()))
			}
		})
	}
	calls.Wait()
	check(t, c.Close())
}

func second[T any](_ T, err error) error { return err }
