package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/chartstore"
)

// asNode returns a client that signs with a node's own key, as the systemd units do.
func (w *twins) asNode(name string) (c *client.Client) {
	n := w.settings(name)
	own := n.Credentials
	profile := &client.Profile{
		Genesis: n.Genesis, Root: own.Root, Certificate: own.Certificate, Key: own.PrivateKey, Enrolment: own.Enrolment, Addresses: []string{n.ClientAdvertise},
	}
	w.until("a client of "+name, func(ctx context.Context) (err error) {
		c, err = client.Dial(ctx, profile, client.Options{Timeout: timeout / 2})
		return err
	})
	w.Cleanup(func() { _ = c.Close() })
	return c
}

func (w *twins) awaitMembers(c *client.Client) {
	w.until("every node's admission", func(ctx context.Context) error {
		status, err := c.Status(ctx)
		if err == nil && len(status.Members) <= len(twinFullNodes)+1 {
			return errors.New("some are missing")
		}
		return err
	})
}

func TestALeaseThatIsAboutToEndIsNoLeaveToStop(t *testing.T) {
	w := startTwins(t, 0, 0)
	c := w.asNode("n2")
	w.awaitMembers(c)
	_, err := c.Drain(w.ctx, "n2", 20*time.Second, nil)
	w.must(err)
	lease, err := c.Drain(w.ctx, "n2", time.Hour, nil)
	if w.must(err); time.Until(lease.Until) < 50*time.Minute {
		t.Errorf("the node may be stopped, by a lease that ends in %v", time.Until(lease.Until))
	}
}

func TestALightNodeStandsInOnlyWhileItsFeedKeepsUp(t *testing.T) {
	slowtest.Mark(t)
	w := startTwins(t, 0, 0)
	w.stop(twinLight)
	w.must(os.RemoveAll(filepath.Join(w.settings(twinLight).DataDir, chartstore.Folder)))
	for _, name := range []string{"n1", "n2", "n3", twinSpare} {
		w.others = append(w.others, w.newFront(w.settings(name), w.settings(twinLight).Credentials))
	}
	flows := make(chan struct{})
	flow := sync.OnceFunc(func() { close(flows) })
	defer flow()
	for _, f := range append(w.others, w.front) {
		f.play(func(*api.FeedResponse) bool { <-flows; return false })
	}
	w.start(twinLight)
	ward := w.dial(w.ProfilePath(), client.Options{})
	defer ward.Close()
	w.awaitMembers(ward)
	old, light := w.asNode(twinOld), w.asNode(twinLight)
	w.must(light.AwaitReady(w.ctx, twinLight)) // it passes reads on
	time.Sleep(time.Second)                    // for it to tell the acceptors; a shorter time can only hide the fault
	waited := false
	_, err := old.Drain(w.ctx, twinOld, time.Hour, func(p client.Progress) {
		if strings.Contains(p.Waiting, twinLight+" is down or has not caught up") {
			waited = true
			flow()
		}
	})
	if w.must(err); !waited {
		t.Fatal("a hospital was left with a node whose feed lags")
	}
	if _, err := light.Drain(w.ctx, "n1", time.Hour, nil); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a light node's drain of another: %v", err)
	}
	w.must(old.Undrain(w.ctx, twinOld))

	lease, err := light.Drain(w.ctx, twinLight, time.Hour, nil)
	if w.must(err); lease.OnlyNode {
		t.Error("the light node is taken for its hospital's only one")
	}
	w.stop(twinLight)
	w.start(twinLight)
	w.must(light.AwaitReady(w.ctx, twinLight))
	w.must(light.Undrain(w.ctx, twinLight))
	_, err = old.Drain(w.ctx, twinOld, time.Hour, nil)
	w.must(err)
}
