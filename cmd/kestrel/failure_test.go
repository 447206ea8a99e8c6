//go:build unix

package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func (c cluster) signal(name string, signal syscall.Signal) {
	c.t.Helper()
	n, err := c.Node(name)
	if check(c.t, err); n.PID == 0 {
		c.t.Fatalf("%s is not running", name)
	}
	check(c.t, syscall.Kill(n.PID, signal))
}

func (c cluster) status() (status client.Status) {
	c.t.Helper()
	c.run("", "status --json").decodeStatus(&status)
	return status
}

func TestTenThousandWritersThroughAPausedAndAKilledGateway(t *testing.T) {
	t.Parallel()
	const writers, each = 10_000, 4
	c, ctx := startCluster(t, 5, 0), deadline(t)
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	hospital, err := client.Dial(ctx, profile, client.Options{})
	check(t, err)
	defer hospital.Close()

	// Half of the writers pipeline, and half wait for each receipt.
	var acked sync.Map // of payloads, by position
	var count atomic.Int64
	var running sync.WaitGroup
	third := make(chan struct{}, 3)
	done := func(receipt *ledger.Receipt, err error) {
		if err != nil {
			t.Error(err)
		} else if _, taken := acked.LoadOrStore(receipt.Position, string(receipt.Entry.Payload)); taken {
			t.Errorf("position %d was acknowledged twice", receipt.Position)
		}
		if count.Add(1)%(writers*each/3) == 0 {
			third <- struct{}{}
		}
	}
	for i := range writers {
		w, err := hospital.NewWriter(ctx)
		check(t, err)
		running.Go(func() {
			for sequence := 1; sequence <= each; sequence++ {
				if payload := fmt.Append(nil, w.ID(), " ", sequence); i%2 == 0 {
					done(w.Append(ctx, "", payload))
				} else if err := w.Send(ctx, "", payload, done); err != nil {
					done(nil, err)
				}
			}
			_ = w.Flush(ctx) // done has had the error
		})
		if i == 0 {
			running.Add(1) // for the faults
			go func() {
				defer running.Done()
				<-third
				c.signal("n1", syscall.SIGSTOP) // the hospital's own node
				<-third
				c.signal("n1", syscall.SIGKILL)
				c.signal("n2", syscall.SIGKILL)
			}()
		}
	}
	running.Wait()

	last, total := map[string]uint64{}, 0
	for entry, err := range hospital.Read(ctx, client.Query{Fresh: true}) {
		check(t, err)
		if payload, _ := acked.Load(entry.Position); payload != string(entry.Payload) || entry.Sequence != last[entry.Writer]+1 {
			t.Fatalf("position %d holds %q after sequence number %d; its receipt says %q", entry.Position, entry.Payload, last[entry.Writer], payload)
		}
		last[entry.Writer], total = entry.Sequence, total+1
	}
	if len(last) != writers || total != writers*each {
		t.Errorf("the log has %d entries of %d writers", total, len(last))
	}
}

func TestFreshReadIsNeverOld(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.run("a\n", "append").exits(0)
	c.run("", "read --fresh --raw --node n3").exits(0).prints("a\n")

	c.signal("n3", syscall.SIGSTOP)
	c.run("b\n", "append").exits(0).prints("1\n")
	c.run("", "read --fresh --raw --node n3 --timeout 1s").exits(cli.ExitLater).prints("")

	// It wakes alone, with no way to learn what it missed but from what was sent to it meanwhile.
	c.signal("n1", syscall.SIGSTOP)
	c.signal("n2", syscall.SIGSTOP)
	c.signal("n3", syscall.SIGCONT)
	c.run("", "read --fresh --raw --node n3 --timeout 2s").exits(cli.ExitLater).prints("")
	c.signal("n1", syscall.SIGCONT)
	c.signal("n2", syscall.SIGCONT)
	c.run("", "read --fresh --raw --node n3").exits(0).prints("a\nb\n")

	c.run("", "member replace n3=n4").exits(0)
	c.run("c\n", "append").exits(0).prints("2\n")
	c.run("", "read --fresh --raw --node n3 --timeout 1s").exits(cli.ExitLater).prints("")
	c.run("", "read --fresh --raw --node n4").exits(0).prints("a\nb\nc\n")
}

func TestWithoutAQuorumStatusAnswersAndAppendsAreNotRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	s := c.status()
	if !s.Healthy || s.Tolerates != 1 || s.Node != s.Leader || len(s.Acceptors) != 3 || !slices.Equal(s.Spares, []string{"n4"}) {
		t.Errorf("at first, the status is %+v", s)
	}
	if screen := c.run("", "status").exits(0).stdout; !strings.HasPrefix(screen, "Healthy. It can take 1 more failure.") {
		t.Errorf("the screen is:\n%s", screen)
	}
	c.signal("n2", syscall.SIGSTOP)
	c.signal("n3", syscall.SIGSTOP)
	if s := c.status(); s.Healthy || s.Fresh || len(s.Problems) == 0 {
		t.Errorf("without a quorum, the status is %+v", s)
	}
	c.run("", "status").exits(cli.ExitLater, "no quorum")
	c.run("a\n", "append --writer w --timeout 2s").exits(cli.ExitLater).prints("")
	c.signal("n2", syscall.SIGCONT)
	c.run("a\nb\n", "append --writer w").exits(0).prints("0\n1\n")
}

func TestVouchLetsABareMajorityGoOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.run("a\n", "append").exits(0)
	c.run("", "vouch n1 --json").exits(0).prints(`{"nodes":["n1"],"vouched":false}` + "\n")
	for _, name := range []string{"n3", "n2"} {
		check(t, c.Kill(name))
	}
	check(t, c.Start(deadline(t), "n2"))
	c.run("", "read --fresh --timeout 2s").exits(cli.ExitLater)
	c.run("", "vouch n2 --json").exits(0).prints(`{"nodes":["n2"],"vouched":true}` + "\n")
	c.run("b\n", "append").exits(0).prints("1\n")
}

func TestReplaceOutlivesTheNodeThatItTalksTo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 1)
	c.run("a\n", "append").exits(0)
	c.signal("n6", syscall.SIGSTOP) // so that the replacement cannot finish yet
	replaced := make(chan outcome, 1)
	go func() { replaced <- c.run("", "member replace n5=n6") }()
	for c.status().Members[4].Standing != "leaving" {
		if len(replaced) > 0 {
			t.Fatalf("the command ended early: %+v", <-replaced)
		}
	}
	check(t, c.Kill("n1")) // the hospital's own node
	c.signal("n6", syscall.SIGCONT)
	(<-replaced).exits(0)
	if s := c.status(); slices.Contains(s.Acceptors, "n5") || s.Members[4].Standing != "released" {
		t.Errorf("afterwards, the status is %+v", s)
	}
}
