package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/knownbug"
)

// restoreFounder grows a log from one acceptor to three, and ends them all. It puts the founder's data back as it was before,
// and returns the file in which that node has noted the change.
func (s *story) restoreFounder() (reached string) {
	founder, backup := s.node("n1"), s.TempDir()
	s.wantAppends()
	s.must(syscall.Kill(founder.PID, syscall.SIGSTOP))
	s.await(func() error { // the signal takes a moment
		s.must(os.RemoveAll(backup))
		return os.CopyFS(backup, os.DirFS(founder.DataDir))
	})
	s.must(syscall.Kill(founder.PID, syscall.SIGCONT))
	_, err := s.cluster.Operator.Add(s.ctx, []string{"n2", "n3"}, nil)
	s.must(err)
	s.wantHealthy()
	s.wantAppends()
	reached = filepath.Join(filepath.Dir(founder.Config), "reached")
	s.await(func() error {
		_, err := os.Stat(reached)
		return err
	})

	s.kill("n2", "n3")
	s.erase("n1")
	s.must(os.CopyFS(founder.DataDir, os.DirFS(backup)))
	return reached
}

// founderWaits starts the founder alone, and requires that it get nothing committed for a time.
func (s *story) founderWaits(lasts time.Duration) error {
	s.start("n1")
	profile, err := s.cluster.Profile("south")
	s.must(err)
	alone, cancel := context.WithTimeout(s.ctx, lasts)
	defer cancel()
	if c, err := client.Dial(alone, profile, client.Options{Node: "n1"}); err == nil {
		defer c.Close()
		if end, err := c.End(alone, true); err == nil {
			return fmt.Errorf("alone, the founder gave a fresh end of %d", end)
		}
	}
	return nil
}

// By its own disk, the founder is still the only acceptor. It is needed afterwards, since every seat has ended.
func TestAFounderRestoredFromBeforeTheLogGrewOpensNoRound(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	s.restoreFounder()
	s.must(s.founderWaits(4 * time.Second))
	s.start("n2", "n3")
	s.wantHealthy()
	s.end("n1")
}

func TestKnownBugAnEarlierGroupOfRestoredMachinesForksTheLog(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	s.must(os.Remove(s.restoreFounder()))
	rounds := func() int {
		log, err := os.ReadFile(s.node("n1").LogFile)
		s.must(err)
		return bytes.Count(log, []byte("round certified"))
	}
	before := rounds()
	s.start("n1")
	var broken error
	for broken == nil && await.Sleep(s.ctx, 10*time.Millisecond) {
		if rounds() > before {
			broken = errors.New("the founder certified a round alone")
		}
	}
	knownbug.Expect(t, broken, "certified a round alone")
}
