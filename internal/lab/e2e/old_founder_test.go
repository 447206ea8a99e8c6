package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/node/birthmark"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// restoreFounder grows a log from one acceptor to three, and ends them all. Once the founder has noted that in the file reached,
// it puts one of the founder's folders back as it was before.
func (s *story) restoreFounder(folder, reached string) {
	founder, backup := s.node("n1"), s.TempDir()
	s.wantAppends()
	s.await(func() error {
		_, err := os.Stat(filepath.Join(founder.DataDir, "birthmark"))
		return err
	})
	s.must(syscall.Kill(founder.PID, syscall.SIGSTOP))
	s.await(func() error { // the signal takes a moment
		s.must(os.RemoveAll(backup))
		return exec.CommandContext(s.ctx, "cp", "-a", folder, backup).Run()
	})
	s.must(syscall.Kill(founder.PID, syscall.SIGCONT))
	_, err := s.cluster.Operator.Add(s.ctx, []string{"n2", "n3"}, nil)
	s.must(err)
	s.wantHealthy()
	s.wantAppends()
	s.await(func() error {
		_, err := os.Stat(reached)
		return err
	})

	s.kill("n1", "n2", "n3")
	s.must(os.RemoveAll(folder))
	s.must(os.Rename(backup, folder))
}

// home returns a path in the folder of the founder's configuration.
func (s *story) home(name string) string {
	return filepath.Join(filepath.Dir(s.node("n1").Config), name)
}

// founderWaits starts the founder alone, and requires that it get nothing committed for a time.
func (s *story) founderWaits() error {
	s.start("n1")
	profile, err := s.cluster.Profile("south")
	s.must(err)
	alone, cancel := context.WithTimeout(s.ctx, 4*time.Second)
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
	s.restoreFounder(s.dataDir("n1"), s.home("reached"))
	s.must(s.founderWaits())
	s.start("n2", "n3")
	s.wantHealthy()
	s.end("n1")
}

func TestAFounderWhoseEveryFileIsRestoredOpensNoRound(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	s.restoreFounder(s.home(""), s.home("reached"))
	s.must(s.founderWaits())
	s.start("n2", "n3")
	s.wantHealthy()
	s.await(func() error {
		if birthmark.Judge(s.home("birthmark")) != birthmark.Original {
			return errors.New("with a new seat, the founder still takes itself for a copy")
		}
		return nil
	})
	s.end("n1")
}

func TestAFounderThatIsSetUpAnewOnRestoredDataOpensNoRound(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	s.restoreFounder(s.dataDir("n1"), s.home("reached"))
	s.must(errors.Join(os.Remove(s.home("reached")), os.Remove(s.home("birthmark"))))
	s.must(s.founderWaits())
	s.start("n2", "n3")
	s.wantHealthy()
	s.end("n1")
}

// So it is if the configuration's folder is read-only, or is made anew at each start.
func TestAFounderThatKeepsNothingBesideItsSettingsOpensNoRound(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data") // first, so that it is removed only once the nodes have stopped
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	s.kill("n1")
	s.must(os.Rename(s.dataDir("n1"), data))
	settings, err := os.ReadFile(s.node("n1").Config)
	s.must(err)
	settings = regexp.MustCompile(`(?m)^data_dir = .*$`).ReplaceAllLiteral(settings, fmt.Appendf(nil, "data_dir = %q", data))
	s.must(os.WriteFile(s.node("n1").Config, settings, 0o600))
	s.start("n1")
	s.restoreFounder(data, data+".reached")
	s.must(errors.Join(os.Remove(s.home("reached")), os.Remove(s.home("birthmark"))))
	s.must(s.founderWaits())
	s.start("n2", "n3")
	s.wantHealthy()
	s.end("n1")
}

// restoreImage is restoreFounder from an image of the disk, which puts back even the times at which files were made.
// Here the same is done by making the birthmark anew.
func (s *story) restoreImage() {
	s.restoreFounder(s.home(""), s.home("reached"))
	s.must(birthmark.Make(s.home("birthmark")))
}

// restoreUnstarted is restoreFounder from before the first start. The folder has no birthmark, and its data only the seat that genesis names.
func (s *story) restoreUnstarted() {
	s.restoreFounder(s.home(""), s.home("reached"))
	genesis, err := config.ReadGenesis(s.cluster.GenesisPath())
	s.must(errors.Join(err, os.Remove(s.home("birthmark")), os.RemoveAll(s.dataDir("n1"))))
	founder := slices.IndexFunc(genesis.Founders, func(f ledger.Founder) bool { return f.Acceptor })
	s.must(blockstore.Create(s.dataDir("n1"), safety.NewHardState(genesis.Founders[founder].Incarnation)))
}

func TestAnEarlierGroupOfDiskImagesOpensNoRound(t *testing.T) {
	s := beginWitnessed(t, 1, 2)
	s.restoreImage()
	s.founderLearnsThatItIsOld()
	s.wantHealthy()
	s.end("n1")
}

func TestCopiesFromBeforeTheFirstStartOpenNoRound(t *testing.T) {
	s := beginWitnessed(t, 1, 2)
	s.restoreUnstarted()
	s.founderLearnsThatItIsOld()
	s.vouch("n2", "n3") // the founder's seat has gone with its disk
	s.wantHealthy()
	s.end("n1")
}

// founderLearnsThatItIsOld requires that the founder waits alone and says why. It then starts the others.
func (s *story) founderLearnsThatItIsOld() {
	s.must(s.founderWaits())
	s.awaitLogged("n1", "a store of the archive has a later round")
	s.start("n2", "n3")
}

func TestLimitWithNoStoreAnEarlierGroupOfDiskImagesForksTheLog(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	s.awaitStatus(func(status *client.Status) bool { return says(status.Notes, "no witness") })
	s.restoreImage()
	knownbug.Expect(t, s.founderGoesOnAlone(), "certified a round alone")
}

func TestKnownBugWithNoStoreCopiesFromBeforeTheFirstStartForkTheLog(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 1, Spares: 2}, 100)
	s.restoreUnstarted()
	knownbug.Expect(t, s.founderGoesOnAlone(), "certified a round alone")
}

// founderGoesOnAlone starts the founder, and returns an error once it has certified a round.
func (s *story) founderGoesOnAlone() error {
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
	return broken
}
