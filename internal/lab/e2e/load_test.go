package e2e

import (
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

// A busy disk can make an enrolment take longer than the cluster may take to answer.
func TestALoadDoesNotBlameTheClusterForASlowEnrolment(t *testing.T) {
	t.Parallel()
	cluster, err := scratch.Start(t.Context(), dev.Options{Acceptors: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Remove() //nolint:errcheck // its nodes end with the test in any case
	config := bench.Defaults()
	config.Rate = 10
	config.Clients = 1
	config.Duration = time.Second
	stall := sync.OnceFunc(func() { time.Sleep(config.Drain) })
	config.Profile = func(hospital string) (*client.Profile, error) {
		stall()
		return cluster.Profile(hospital)
	}
	load, err := bench.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if err := load.Wait().Err(); err != nil {
		t.Error(err)
	}
}

// A load's clients write beside their profiles, and once did so while the folder was being removed.
func TestRemovingAClusterEndsItsLoadFirst(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 3}, 100)
	s.must(s.cluster.Remove())
	began := time.Now()
	if s.load.Wait(); s.ctx.Err() != nil {
		t.Errorf("the load went on for %v", time.Since(began))
	}
}
