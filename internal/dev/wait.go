package dev

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

const (
	pollEvery = 20 * time.Millisecond
	// askTimeout bounds one question, so that a node that is stuck does not use up the whole wait.
	askTimeout   = 5 * time.Second
	logTailLines = 5
)

var errEnded = errors.New("ended as it started")

// WaitHealthy returns once the cluster has a quorum, every seat is current and every copy whole.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	return c.waitStatus(ctx, func(s *client.Status) error {
		if !s.Healthy {
			return fmt.Errorf("%s says that the cluster is not healthy: %s", s.Node, strings.Join(s.Problems, "; "))
		}
		return nil
	})
}

func (c *Cluster) waitAdmitted(ctx context.Context, names ...string) error {
	return c.waitStatus(ctx, func(s *client.Status) error {
		for _, name := range names {
			if !slices.ContainsFunc(s.Members, func(m client.Member) bool { return m.Name == name }) {
				return fmt.Errorf("%s is running, but has not been admitted, which takes a quorum", name)
			}
		}
		return nil
	})
}

// waitListed returns once a node lists the named one among the members. Unlike a status, that waits for no verdict on the cluster's health.
func (c *Cluster) waitListed(ctx context.Context, name string) error {
	return c.waitWithClient(ctx, func(_ context.Context, conn *client.Client) error {
		if !slices.ContainsFunc(conn.Enrolments(), func(e ledger.Enrolment) bool { return e.Name == name }) {
			return fmt.Errorf("%s is running, but has not been admitted, which takes a quorum", name)
		}
		return nil
	})
}

func (c *Cluster) waitStatus(ctx context.Context, check func(*client.Status) error) error {
	return c.waitWithClient(ctx, func(ctx context.Context, conn *client.Client) error {
		status, err := conn.Status(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
}

// waitWithClient tries until check passes, each time with a new client.
func (c *Cluster) waitWithClient(ctx context.Context, check func(context.Context, *client.Client) error) error {
	profile, err := client.LoadProfile(c.ProfilePath())
	if err != nil {
		return err
	}
	return c.poll(ctx, func(ctx context.Context) error {
		conn, err := client.Dial(ctx, profile, client.Options{})
		if err != nil {
			return err
		}
		defer conn.Close()
		return check(ctx, conn)
	})
}

// waitServing returns once the node shakes hands at its address.
func (c *Cluster) waitServing(ctx context.Context, name string) error {
	node, err := config.Load(c.configPath(name))
	if err != nil {
		return err
	}
	var ended error
	err = c.poll(ctx, func(ctx context.Context) error {
		if pid, err := c.pid(name); pid == 0 {
			ended = cmp.Or(err, fmt.Errorf("%s %w. %s says:\n%s", name, errEnded, c.logPath(name), c.logTail(name)))
			return nil
		}
		conn, err := (&tls.Dialer{Config: node.Credentials.ClientTLS()}).DialContext(ctx, "tcp", node.ClientListen)
		if err != nil {
			return fmt.Errorf("%s is not serving: %w", name, err)
		}
		return conn.Close()
	})
	return errors.Join(err, ended)
}

// poll repeats try until it succeeds. If time runs out, it says what was last in the way.
func (c *Cluster) poll(ctx context.Context, try func(context.Context) error) error {
	var obstacle error
	for {
		tryCtx, cancel := context.WithTimeout(ctx, askTimeout)
		err := try(tryCtx)
		cancel()
		if err == nil {
			return nil
		}
		if obstacle == nil || ctx.Err() == nil {
			obstacle = err
		}
		if !await.Sleep(ctx, pollEvery) {
			return fmt.Errorf("gave up waiting (%w): %w. The nodes' logs are in %s", ctx.Err(), obstacle, c.path(runDir))
		}
	}
}

func (c *Cluster) logTail(name string) string {
	text, err := os.ReadFile(c.logPath(name))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLines):], "\n")
}
