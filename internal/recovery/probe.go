package recovery

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// probeTimeout is long enough for an election.
const probeTimeout = 5 * time.Second

// ErrAlive reports a log that needs no recovery, or that has more than the survivors show.
var ErrAlive = errors.New("the old log is still running")

// Later returns the memberships that the survivors show beyond the base, whose blocks the new era gives up.
func (s *Survivors) Later(ctx context.Context, d *Draft) (later []*state.Membership, _ error) {
	if s.Top.Height <= d.Base().Height {
		return nil, nil
	}
	s.declare(true) // outlines are enough
	defer func(ceiling *ledger.Certificate) { s.Ceiling = ceiling }(s.Ceiling)
	s.Ceiling = nil
	for start, err := range s.starts(ctx) {
		if err != nil {
			return nil, err
		}
		end, err := s.replay(ctx, start, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		if end.Height > 0 {
			later = append(later, end.membership)
		}
		if end.Height >= s.Top.Height || start.height <= d.Base().Height {
			break
		}
	}
	return later, nil
}

// ErrUnasked reports running nodes that would not say whether the log can commit.
var ErrUnasked = errors.New("nodes of the old log are running, and could not be asked")

// Probe does its best to show that the old log can commit nothing, and that none of the named nodes that can be reached
// holds more than the survivors' top. It returns those that answered. Silence proves nothing: this machine may be cut off.
func Probe(ctx context.Context, profile *client.Profile, nodes []string, top ledger.Height) (answered []string, _ error) {
	dial := func(node string) (*client.Client, error) {
		return client.Dial(ctx, profile, client.Options{Node: node, Timeout: probeTimeout})
	}
	listens, running := knock(ctx, profile)
	if !listens {
		return nil, ctx.Err()
	}
	var mu sync.Mutex
	var ahead []string
	refusals := map[string]error{}
	var committed error
	var probes sync.WaitGroup
	for _, node := range nodes {
		probes.Go(func() {
			c, err := dial(node)
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				if running[node] {
					refusals[node] = err
				}
				return
			}
			defer c.Close()
			var freshErr error
			var asking sync.WaitGroup
			asking.Go(func() { _, freshErr = c.Head(ctx) })
			status, err := c.Status(ctx)
			asking.Wait()
			mu.Lock()
			defer mu.Unlock()
			if err == nil || freshErr == nil { // any node's list is enough to dial it
				answered = append(answered, node)
			}
			if freshErr == nil {
				committed = fmt.Errorf("%w: it has just committed a block, by way of %s. Replace its dead members instead, or stop every node", ErrAlive, node)
			} else if err == nil && status.Height > top {
				ahead = append(ahead, node)
			} else if denied := errors.Join(err, freshErr); errors.Is(denied, client.ErrDenied) || err != nil && running[node] {
				refusals[node] = denied
			}
		})
	}
	probes.Wait()
	slices.Sort(answered)
	slices.Sort(ahead)
	if committed == nil && len(ahead) > 0 {
		committed = fmt.Errorf("%w: %s may hold more than block %d. Stop each and add its data folder, or pass over it with --despite",
			ErrAlive, strings.Join(ahead, ", "), top)
	}
	if names := slices.Sorted(maps.Keys(refusals)); committed == nil && len(names) > 0 {
		committed = fmt.Errorf("%w: %s (%s: %s). Stop each, give a --profile that they accept, or pass over them with --despite",
			ErrUnasked, strings.Join(names, ", "), names[0], refusals[names[0]].Error())
	}
	return answered, errors.Join(committed, ctx.Err())
}

// knock reports whether any address takes a connection, and the names of the nodes that show a certificate there.
// A node does that even for a caller that it turns away.
func knock(ctx context.Context, profile *client.Profile) (listens bool, running map[string]bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	running = map[string]bool{}
	var mu sync.Mutex
	config := &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, //nolint:gosec // the node may be of another era's root; nothing is sent, and its name can only stop a recovery
		VerifyConnection: func(state tls.ConnectionState) error {
			id, err := enrol.IdentityOf(state.PeerCertificates[0])
			mu.Lock()
			defer mu.Unlock()
			if err == nil && id.Node {
				running[id.Name] = true
			}
			return err
		},
	}
	var dials sync.WaitGroup
	for _, address := range profile.Addresses {
		dials.Go(func() {
			conn, err := dial.Dialer{Life: ctx}.Dial(ctx, address)
			if err != nil {
				return
			}
			_ = tls.Client(conn, config).HandshakeContext(ctx) // only the certificate matters
			_ = conn.Close()
			mu.Lock()
			defer mu.Unlock()
			listens = true
		})
	}
	dials.Wait()
	return listens, running
}
