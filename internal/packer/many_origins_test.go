package packer_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

var atThePeak = flag.Bool("peak", false, "have TestManyOriginsMakeFewPacks log the figures of journal/design/pack-gap.md")

// A crowd is real packers and real holders on a virtual clock. A block is made every 10 ms, and lists the packs that were sent 40 ms before.
type crowd struct {
	origins, perSecond int
	zipf               bool
	deaf               bool // the packers do not know the gap's field, like those of release 55d34d04
}

type crowdResult struct {
	packsPerSecond int
	median, p99    time.Duration // of the waits
	lone           time.Duration // that of one more origin's only order
}

func (c crowd) run(t *testing.T) (result crowdResult) {
	const warm, measured, blockEvery = time.Second, time.Second, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		leader := holdertest.NewLeader()
		followers, began := make([]*holdertest.Follower, 1+c.origins/30), time.Now() // a holder's local streams share one account
		for i := range followers {
			followers[i] = leader.Follow(t, 0)
		}
		var running, writing sync.WaitGroup
		t.Cleanup(running.Wait)
		var mu sync.Mutex
		var waits []time.Duration
		counts := func(at time.Time) bool { return at.Sub(began) >= warm && at.Sub(began) < warm+measured }
		running.Go(func() {
			for delayed := make([][]holdertest.Sending, 4); await.Sleep(t.Context(), blockEvery); {
				var sent []holdertest.Sending
				for _, f := range followers {
					sent = append(sent, f.Take()...)
				}
				delayed = append(delayed[1:], sent)
				leader.Later += uint64(blockEvery.Milliseconds()) - 1
				leader.Order(delayed[0]...)
				for _, f := range followers {
					f.Hear()
				}
			}
		})
		start := func(i int, origin string) *packer.Packer {
			follower := followers[i%len(followers)]
			signer := leader.Enrol(ledger.RoleNode, origin)
			signer.Enrolment.Hospital = origin
			m := packer.New(packer.Config{
				Log: leader.ID, Signer: signer.Enrolment, Key: signer.Private,
				Acceptors: func() []packer.Contact { return []packer.Contact{{Local: true}} },
				Dial: func(context.Context, packer.Contact) packer.Conn {
					return deafConn{follower.Local(follower.Barrier, origin), c.deaf}
				},
				Made: func(*ledger.Pack) {
					mu.Lock()
					defer mu.Unlock()
					if counts(time.Now()) {
						result.packsPerSecond++
					}
				},
			})
			running.Go(func() { m.Run(t.Context()) })
			return m
		}
		order := func(m *packer.Packer, origin string, writer int) time.Duration {
			sent := time.Now()
			e := ledger.Marshal(&ledger.Entry{Origin: origin, System: "ehr", Writer: fmt.Sprint(writer), Sequence: 1, Payload: make([]byte, 1000)})
			if answers, err := m.Append(t.Context(), "ehr", [][]byte{e}, make([]ledger.WriterLink, 1)); err != nil || answers[0].Err != nil {
				t.Errorf("an order of %s got %v, %v", origin, answers, err)
			}
			return time.Since(sent)
		}
		for i, rate := range c.rates() {
			origin, random := fmt.Sprint("h", i), rand.New(rand.NewPCG(uint64(i), 0))
			m := start(i, origin)
			writing.Go(func() {
				for writer := 0; ; writer++ {
					next := time.Duration(random.ExpFloat64() / rate * float64(time.Second))
					if time.Since(began)+next > warm+measured {
						return
					}
					time.Sleep(next)
					writing.Go(func() {
						if counted, wait := counts(time.Now()), order(m, origin, writer); counted {
							mu.Lock()
							defer mu.Unlock()
							waits = append(waits, wait)
						}
					})
				}
			})
		}
		quiet := start(0, "quiet")
		time.Sleep(warm)
		order(quiet, "quiet", 0)
		time.Sleep(api.MaxPackGap)
		result.lone = order(quiet, "quiet", 1)
		writing.Wait()
		slices.Sort(waits)
		result.median, result.p99 = waits[len(waits)/2], waits[len(waits)*99/100]
	})
	t.Logf("%+v: %d packs a second; median %v, p99 %v, lone %v", c, result.packsPerSecond, result.median, result.p99, result.lone)
	return result
}

// rates returns each origin's entries a second.
func (c crowd) rates() []float64 {
	rates, sum := make([]float64, c.origins), 0.0
	for i := range rates {
		if rates[i] = 1; c.zipf {
			rates[i] /= float64(i + 1)
		}
		sum += rates[i]
	}
	for i := range rates {
		rates[i] *= float64(c.perSecond) / sum
	}
	return rates
}

type deafConn struct {
	packer.Conn
	deaf bool
}

func (c deafConn) Open(ctx context.Context) (packer.PackStream, error) {
	s, err := c.Conn.Open(ctx)
	if c.deaf {
		s = deafStream{s}
	}
	return s, err
}

type deafStream struct{ packer.PackStream }

func (s deafStream) Receive() (*api.PackStreamResponse, error) {
	response, err := s.PackStream.Receive()
	if err == nil {
		response.PackGapMs = 0
	}
	return response, err
}

func TestManyOriginsMakeFewPacks(t *testing.T) {
	slowtest.Mark(t)
	if *atThePeak {
		for _, c := range []crowd{{60, 120_000, true, true}, {1000, 120_000, true, true}, {1000, 120_000, false, true}, {400, 12_000, false, true}} {
			for _, c.deaf = range []bool{true, false} {
				c.run(t)
			}
		}
	}
	c := crowd{origins: 400, perSecond: 12_000} // which would make 11,000 packs a second
	if got := c.run(t); got.packsPerSecond > 4000 || got.lone > 50*time.Millisecond || got.p99 > 150*time.Millisecond {
		t.Errorf("it gives %+v", got)
	}
}
