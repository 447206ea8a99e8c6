package client_test

import (
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// The charter that seats n4 ends a lineage that takes longer to copy than a status allows for its other steps.
func TestANewClientFindsASoundClusterWithALongLineageHealthy(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 4)
	present := []string{"n1", "n3", "n4"}
	f.do(func() {
		for range 200 {
			f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0), f.log.Seat(1), f.log.Seat(2))))
			f.log.Append("a")
		}
		f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0), f.log.Seat(2), f.log.Seat(3))))
		height := f.log.Append("a").Height
		f.charterDelay = 60 * time.Millisecond
		for _, i := range []int{0, 2, 3} {
			f.nodes[i].say(ledBy("n1", f.nodes[i].member.GetName(), func(s *api.StatusResponse) {
				s.Acceptors, s.Matchmakers, s.Commit = present, present, ledger.Marshal(f.log.Commit(height, height))
			}))
		}
	})
	for tries := 1; ; tries++ { // a busy machine may take too long over a page
		status, err := f.dial(client.Options{Timeout: time.Minute}).Status(deadline(t))
		if check(t, err); status.Healthy {
			return
		} else if tries == 3 {
			t.Fatalf("the status is not healthy: %v", status.Problems)
		}
	}
}
