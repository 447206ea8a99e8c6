package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// No node signs for anything until the test lets it. So a slower machine ends this test in the same way.
func TestACoveredClientActsOnlyOnBlocksThatASecondHospitalHas(t *testing.T) {
	t.Parallel()
	f := withOrders(t)
	var signing atomic.Bool
	f.do(func() {
		for _, n := range f.nodes {
			n.beforeHead = func(request *api.HeadRequest) {
				if !signing.Load() {
					request.Confirm = api.Confirm_CONFIRM_UNSPECIFIED
				}
			}
		}
	})
	calls := map[string]func(context.Context, *client.Client) error{
		"append": func(ctx context.Context, c *client.Client) error {
			w, err := c.NewWriter(deadline(t))
			check(t, err)
			_, err = w.Append(ctx, "", []byte("order"))
			return err
		},
		"lookup": func(ctx context.Context, c *client.Client) error {
			_, err := c.Lookup(ctx, "ann", client.LookupOptions{})
			return err
		},
		"read": func(ctx context.Context, c *client.Client) error {
			for _, err := range c.Read(ctx, client.Query{Limit: 1}) {
				return err
			}
			return errors.New("the read gave nothing")
		},
	}
	plain := f.dial(client.Options{})
	for name, call := range calls {
		check(t, call(deadline(t), plain))
		covered := f.dial(client.Options{Covered: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if call(ctx, covered) == nil {
			t.Errorf("the %s was answered with no cover", name)
		}
		cancel()
		signing.Store(true)
		check(t, call(deadline(t), covered))
		signing.Store(false)
	}
}
