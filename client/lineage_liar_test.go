package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// The liar is the first to be asked, and sends the true lineage just fast enough not to be given up on.
func TestALiarThatSendsTheLineageSlowlyHoldsUpNoNewClient(t *testing.T) {
	t.Parallel()
	const charters, tooMany = 60, 55
	for name, call := range map[string]func(*testing.T, *client.Client) error{
		"a read": func(t *testing.T, c *client.Client) error {
			_, err := read(t, c, client.Query{Limit: 1})
			return err
		},
		"the status": func(t *testing.T, c *client.Client) error {
			_, err := c.Status(deadline(t))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t, 3)
			var pages atomic.Int32
			f.do(func() {
				for range charters {
					f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
				}
				f.log.Append("a")
				for _, n := range f.nodes {
					n.say(ledBy("n1", n.member.GetName(), func(s *api.StatusResponse) { s.Acceptors = []string{"n1", "n2", "n4"} }))
					n.onMembers = func(list *api.MembersResponse) { list.Charter = ledger.Marshal(&f.log.ID) }
					n.beforeHead = func(*api.HeadRequest) { awaitAtLeast(t, &pages, 2) }
					n.onLineage = func(*api.LineageRequest) { awaitAtLeast(t, &pages, 2) }
				}
				f.nodes[0].beforeHead = nil
				f.nodes[0].onLineage = func(*api.LineageRequest) {
					pages.Add(1)
					time.Sleep(400 * time.Millisecond)
				}
			})
			check(t, call(t, f.dial(client.Options{})))
			if pages.Load() >= tooMany {
				t.Errorf("it waited for %d pages of the liar's", pages.Load())
			}
		})
	}
}

func awaitAtLeast(t *testing.T, count *atomic.Int32, least int32) {
	for count.Load() < least && t.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
}
