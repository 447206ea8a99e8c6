package e2e

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
)

// By its own disk, the founder is still the only acceptor. It is needed afterwards, since every seat has ended.
func TestAFounderRestoredFromBeforeTheLogGrewOpensNoRound(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	founder, backup := s.node("n1"), t.TempDir()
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
	s.await(func() error {
		_, err := os.Stat(filepath.Join(filepath.Dir(founder.Config), "reached"))
		return err
	})

	s.kill("n2", "n3")
	s.erase("n1")
	s.must(os.CopyFS(founder.DataDir, os.DirFS(backup)))
	s.start("n1")
	profile, err := s.cluster.Profile("south")
	s.must(err)
	alone, cancel := context.WithTimeout(s.ctx, 4*time.Second)
	defer cancel()
	if c, err := client.Dial(alone, profile, client.Options{Node: "n1"}); err == nil {
		end, err := c.End(alone, true)
		_ = c.Close()
		if err == nil {
			t.Fatalf("alone, the founder gave a fresh end of %d", end)
		}
	}
	s.start("n2", "n3")
	s.wantHealthy()
	s.end("n1")
}
