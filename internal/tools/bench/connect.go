package bench

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A connection is what the load needs of a client. Tests stand a faulty log in for it.
type connection interface {
	newWriter(ctx context.Context) (writerName, sendFunc, error)
	Read(ctx context.Context, query client.Query) iter.Seq2[client.Entry, error]
	Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error)
	Close() error
}

// A sendFunc is [client.Writer.Send], or with a mark [client.Writer.SendIf].
type sendFunc func(ctx context.Context, key string, since *ledger.Mark, payload []byte, done func(*ledger.Receipt, error)) error

type dialled struct {
	*client.Client
	origin string
}

// isScoped reports whether a connection reads only its own hospital's patients.
func isScoped(c connection) bool {
	d, ok := c.(dialled)
	return ok && d.Scoped()
}

func (d dialled) newWriter(ctx context.Context) (writerName, sendFunc, error) {
	w, err := d.NewWriter(ctx)
	if err != nil {
		return writerName{}, nil, err
	}
	w.GoPastConditions()
	return writerName{d.origin, w.ID()}, func(ctx context.Context, key string, since *ledger.Mark, payload []byte, done func(*ledger.Receipt, error)) error {
		if since != nil {
			return w.SendIf(ctx, key, *since, payload, done)
		}
		return w.Send(ctx, key, payload, done)
	}, nil
}

// connect dials the writers' clients, the reader's and the watchers'. They have
// no timeout: an append waits for as long as the run lasts, and its wait is counted.
func connect(ctx context.Context, config *Config) (_ []connection, log ledger.Hash, _ error) {
	connections := make([]connection, config.Clients+1+len(config.Watch))
	profiles := make([]*client.Profile, len(connections))
	origins := make([]string, len(connections))
	for i := range profiles {
		profile, err := config.profileOf(i)
		if err != nil {
			return nil, log, err
		}
		identity, err := enrol.IdentityOf(profile.Certificate)
		if err != nil {
			return nil, log, err
		}
		profiles[i] = profile
		origins[i] = identity.Hospital
		log = profile.Genesis.ID()
	}
	// The cluster's time to answer begins only now. The lab enrols a hospital to get its profile, which takes many syncs.
	ctx, cancel := context.WithTimeout(ctx, config.Drain)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for i, profile := range profiles {
		group.Go(func() error {
			c, err := client.Dial(ctx, profile, client.Options{Node: config.nodeOf(i)})
			if err == nil {
				connections[i] = dialled{c, origins[i]}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		disconnect(connections)
		return nil, log, err
	}
	return connections, log, nil
}

func disconnect(connections []connection) {
	for _, c := range connections {
		if c != nil {
			_ = c.Close() // what was in flight reports its own end
		}
	}
}
