package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
)

// A witnessed story is of a log whose two stores are folders outside the cluster's.
type witnessed struct {
	*story
	folders map[string]string
}

func beginWitnessed(t *testing.T, acceptors, spares int) witnessed {
	folders := map[string]string{"main": filepath.Join(t.TempDir(), "store"), "second": filepath.Join(t.TempDir(), "store")}
	options := dev.Options{Acceptors: acceptors, Spares: spares, Archive: "file://" + folders["main"], Stores: map[string]string{"second": "file://" + folders["second"]}}
	s := witnessed{beginWith(t, options, 100), folders}
	s.awaitRounds(1)
	s.awaitStatus(func(status *client.Status) bool { return status.Healthy && !says(status.Notes, "no witness") })
	return s
}

// awaitRounds waits until each store has some number of objects under groups/.
func (s witnessed) awaitRounds(least int) {
	s.Helper()
	s.await(func() error {
		for name, folder := range s.folders {
			if objects, _ := filepath.Glob(folder + "/*/groups/*/*/*/*-*"); len(objects) < least {
				return fmt.Errorf("the store %s has the rounds %q", name, objects)
			}
		}
		return nil
	})
}

// unmount leaves a plain file in a store's place, and returns the function that mounts the store again.
func (s witnessed) unmount(name string) (mount func()) {
	folder := s.folders[name]
	s.must(os.Rename(folder, folder+".away"))
	s.must(os.WriteFile(folder, nil, 0o600))
	return func() {
		s.must(os.Remove(folder))
		s.must(os.Rename(folder+".away", folder))
	}
}

func says(sentences []string, words string) bool {
	return slices.ContainsFunc(sentences, func(s string) bool { return strings.Contains(s, words) })
}

func (s *story) awaitLogged(name, words string) {
	s.Helper()
	s.await(func() error {
		log, err := os.ReadFile(s.node(name).LogFile)
		if err == nil && !bytes.Contains(log, []byte(words)) {
			return fmt.Errorf("%s has not logged %q", name, words)
		}
		return err
	})
}

func TestAColdStartWithEveryStoreAwayWaitsForOneOrForAVouch(t *testing.T) {
	s := beginWitnessed(t, 3, 0)
	all := []string{"n1", "n2", "n3"}
	s.wantAppends()
	s.unmount("main")
	for _, end := range []func(mount func()){
		func(mount func()) { mount() },
		func(func()) { s.vouch(all...) },
	} {
		s.kill(all...)
		mount := s.unmount("second")
		s.start(all...)
		s.await(func() error {
			status, err := s.cluster.Operator.Status(s.ctx)
			if err == nil && status.Fresh {
				s.Fatal("the log went on with no store and no vouch")
			} else if err == nil && (len(status.AwaitsVouch) < len(all) || !says(status.Problems, "no store of the archive has borne out their disks")) {
				return fmt.Errorf("the status is %+v", *status)
			}
			return err
		})
		end(mount)
		s.wantAppends()
	}
	s.end("")
}

func TestWhileAStoreIsAwayMembersAreReplacedAndOneWaiverReleasesThem(t *testing.T) {
	s := beginWitnessed(t, 3, 3)
	mount := s.unmount("second")
	for _, swap := range swaps([]string{"n1", "n2"}, "n4", "n5") {
		seated, cancel := context.WithCancel(s.ctx)
		_, err := s.cluster.Operator.Replace(seated, []client.Swap{swap}, func(p client.Progress) {
			if p.Switched > 0 {
				cancel()
			}
		})
		if cancel(); err == nil {
			t.Fatalf("%s was released while a store lacked the groups", swap.Old)
		}
		s.wantAppends()
	}
	s.awaitStatus(func(status *client.Status) bool {
		return says(status.Problems, "(leavers that wait: 2)") && says(status.Problems, "kestrel archive waive second")
	})

	s.waiveStore("second")
	s.replace(swaps([]string{"n3"}, "n6"))
	s.awaitStatus(func(status *client.Status) bool {
		return says(status.Notes, "second is waived") && !says(status.Problems, "is leaving")
	})
	mount()
	s.awaitStatus(func(status *client.Status) bool { return status.Healthy && !says(status.Notes, "waived") })
	s.end("")
}

func (s *story) vouch(names ...string) {
	s.Helper()
	s.await(func() error {
		_, err := s.cluster.Operator.Vouch(s.ctx, names...)
		return err
	})
}

func (s *story) waiveStore(name string) {
	s.byTwoHospitals(func(operator *client.Client) (bool, error) { return operator.WaiveStore(s.ctx, name) })
}
