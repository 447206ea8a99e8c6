package e2e

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
)

func TestReplaceWithADeadLeaverAndRepeatTheRequest(t *testing.T) {
	s := begin(t, 2)
	old := s.acceptors()[:2]
	s.kill(old[1])
	s.wantAppends()
	s.replace(swaps(old, "n8", "n9"))
	s.erase(old...)
	s.replace(swaps(old, "n8", "n9"))
	s.wantHealthy()
	s.end("")
}

// together makes several requests at once.
func (s *story) together(requests ...[]client.Swap) []error {
	errs := make([]error, len(requests))
	var all sync.WaitGroup
	for i, request := range requests {
		all.Go(func() { _, errs[i] = s.cluster.Operator.Replace(s.ctx, request, nil) })
	}
	all.Wait()
	return errs
}

func TestOverlappingReplacements(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 4)
	old := s.acceptors()
	first, second := swaps(old, "n8"), swaps(old[1:], "n9")
	s.must(errors.Join(s.together(first, second, first)...))
	s.must(s.cluster.CheckSwapped(s.ctx, slices.Concat(first, second)))
	s.erase(old[:2]...)

	rivals := [][]client.Swap{swaps(old[2:], "n10"), swaps(old[2:], "n11")}
	errs := s.together(rivals...)
	winner := slices.Index(errs, nil)
	if winner < 0 || errs[1-winner] == nil || client.Retryable(errs[1-winner]) {
		t.Fatalf("of two heirs to one node, one must win and the other be refused: %v", errs)
	}
	s.must(s.cluster.CheckSwapped(s.ctx, rivals[winner]))
	s.erase(old[2], rivals[1-winner][0].New)
	s.wantHealthy()
	s.end("")
}

// A dead newcomer holds the replacement up, so the interruption is sure to fall inside it.
func TestAnInterruptedReplacementFinishesByItself(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 2)
	old := s.acceptors()
	request := swaps(old, "n8", "n9")
	s.kill("n9")
	ctx, hangUp := context.WithCancel(s.ctx)
	ended := make(chan error, 1)
	go func() {
		_, err := s.cluster.Operator.Replace(ctx, request, nil)
		ended <- err
	}()
	s.awaitStatus(standing(old[1], "leaving"))
	s.wantAppends()
	hangUp()
	if err := <-ended; err == nil {
		t.Fatal("the old nodes were released while a newcomer was dead")
	}
	s.kill(s.acceptors()[0])
	s.wantAppends()
	s.start("n9")
	s.awaitStatus(standing(old[0], "released"))
	s.awaitStatus(standing(old[1], "released"))
	s.erase(old[:2]...)
	s.replace(request)
	s.end("")
}

func standing(name, want string) func(*client.Status) bool {
	return func(status *client.Status) bool {
		return slices.ContainsFunc(status.Members, func(m client.Member) bool { return m.Name == name && m.Standing == want })
	}
}

// The load's clients are never restarted, and began with no address that is left at the end.
func TestTheLogOutlivesEveryOriginalNode(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 0)
	founders := s.acceptors()
	for _, old := range [][]string{founders[:3], founders[3:]} {
		var heirs []string
		for range old {
			node, err := s.cluster.Add(s.ctx)
			s.must(err)
			heirs = append(heirs, node.Name)
		}
		s.replace(swaps(old, heirs...))
		s.erase(old...)
		s.wantAppends()
	}
	s.wantHealthy()
	s.kill(s.acceptors()[:3]...)
	s.end("")
}

func TestThreeAcceptorsGrowToSevenAndBack(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3, Spares: 4}, 300)
	_, err := s.cluster.Operator.Add(s.ctx, []string{"n4", "n5", "n6", "n7"}, nil)
	s.must(err)
	s.awaitStatus(func(status *client.Status) bool { return status.Healthy && status.Tolerates == 3 })
	old := s.acceptors()[:4]
	s.kill(old[1:]...)
	s.wantAppends()
	_, err = s.cluster.Operator.Remove(s.ctx, old, nil)
	s.must(err)
	s.erase(old...)
	s.awaitStatus(func(status *client.Status) bool { return status.Healthy && len(status.Matchmakers) == 3 })
	s.end("")
}

// Replicas may be thousands, and all overloaded. Here they are frozen, and the operator's hospital has only a replica.
func TestAnOperatorsCommandNeedsNoReplica(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3, Spares: 1, Replicas: 2}, 100)
	path, err := s.cluster.OperatorFor("hospital-05")
	s.must(err)
	profile, err := client.LoadProfile(path)
	s.must(err)
	operator, err := client.Dial(s.ctx, profile, client.Options{})
	s.must(err)
	defer operator.Close()
	for _, name := range []string{"n5", "n6"} {
		s.must(syscall.Kill(s.node(name).PID, syscall.SIGSTOP))
	}
	_, err = operator.Replace(s.ctx, swaps(s.acceptors(), "n4"), nil)
	s.must(err)
	s.kill("n5", "n6")
	s.end("")
}
