//go:build bed

package whole

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
)

var (
	steadyRate      = flag.Float64("rate", 0, "the entries of 1 KB a second in TestLinks and TestFresh")
	steadyHospitals = flag.Int("hospitals", 16, "how many hospitals write them")
)

// underSteadyLoad makes a measurement on the line, with no archive.
func underSteadyLoad(t *testing.T, measure func(*cluster)) {
	if *steadyRate == 0 {
		t.Skip("it needs -rate")
	}
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, ctx: t.Context(), rng: rand.New(rand.NewPCG(*seed, 0))}
		c.shares, c.link, c.adjust, c.noArchive = make([]int, *steadyHospitals), 300*mb, placeOnLine, true
		c.start()
		time.Sleep(3 * time.Second) // an elected leader finds its place
		for _, h := range c.hospitals {
			go pauseNowAndThen(c.ctx, h.member, c.rng.Uint64())
			go c.writeAtRandom(c.ctx, h, *steadyRate/float64(len(c.hospitals)))
		}
		time.Sleep(time.Second / 2)
		measure(c)
		if !t.Failed() {
			syscall.Exit(0) // stopping the nodes takes as long as the run
		}
	})
}

// TestFresh prints how long a fresh read of the last entry takes at the hospitals' nodes.
func TestFresh(t *testing.T) {
	underSteadyLoad(t, func(c *cluster) {
		waits := make([]time.Duration, max(200, 6*len(c.hospitals)))
		every := min(50*time.Millisecond, time.Second/time.Duration(len(c.hospitals))) // as in a rehearsal
		var reads sync.WaitGroup
		for i := range waits {
			time.Sleep(time.Duration(c.rng.ExpFloat64() * float64(every)))
			reads.Go(func() {
				began := time.Now()
				for _, err := range c.hospitals[i%len(c.hospitals)].client.Read(c.ctx, client.Query{Last: 1, Fresh: true}) {
					if err != nil {
						t.Error(err)
					}
				}
				waits[i] = time.Since(began).Round(time.Millisecond)
			})
		}
		reads.Wait()
		waits = waits[len(c.hospitals):] // the first of each makes its connections, as the load does before it begins
		slices.Sort(waits)
		fmt.Printf("median %v  p90 %v  p99 %v\n", waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)*99/100-1])
	})
}

// TestLinks prints what each kind of machine sends and receives, in MB/s, without the headers of TCP and IP.
func TestLinks(t *testing.T) {
	underSteadyLoad(t, func(c *cluster) {
		leader, followers := c.roles()
		before := c.network.Carried()
		time.Sleep(time.Second)
		sent, received := map[*Machine]float64{}, map[*Machine]float64{}
		for flow, bytes := range c.network.Carried() {
			if flow.From != flow.To {
				sent[flow.From] += float64(bytes-before[flow]) / 1e6
				received[flow.To] += float64(bytes-before[flow]) / 1e6
			}
		}
		report := func(kind string, members ...*member) {
			var in, out float64
			for _, m := range members {
				in += received[m.Machine] / float64(len(members))
				out += sent[m.Machine] / float64(len(members))
			}
			fmt.Printf("%-9s in %7.2f  out %7.2f\n", kind, in, out)
		}
		report("leader", leader)
		report("follower", followers...)
		report("hospital", c.members()[len(c.seats):]...)
	})
}
