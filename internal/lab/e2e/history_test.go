package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/design/steady-tests.md.
var long = flag.Bool("long", false, "also run the stories that take over a minute on eight cores")

func TestFiftyReplacementsEachErasingItsLeaver(t *testing.T) {
	if !*long {
		t.Skip("fifty replacements take two minutes: run with -long")
	}
	s := beginWithin(t, dev.Options{}, 300, 2*timeout)
	for i := range 50 {
		s.replaceWithNew(s.acceptors()[i%7])
	}
	s.wantHealthy()
	s.erase(s.acceptors()[:3]...)
	s.end("")
}

func TestEveryDiskIsErasedInTurn(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 0)
	for _, name := range s.acceptors() {
		s.erase(name)
		s.start(name)
		s.wantAppends()
		s.wantHealthy()
	}
	s.end("")
}

// eachFile calls visit for each file in a node's data folder.
func (s *story) eachFile(name string, visit func(path string, size int64)) {
	s.Helper()
	s.must(filepath.WalkDir(s.dataDir(name), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && !entry.IsDir() { // a running node may just have removed it
			visit(path, info.Size())
		}
		return nil
	}))
}

// The undamaged disks are erased at the end, so the log that is read back is the repaired one.
func TestThreeDamagedDisksHeal(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 0)
	s.await(func() error { return s.ackedAtLeast(500) })
	acceptors, random := s.acceptors(), rand.New(rand.NewPCG(1, 1))
	s.kill(acceptors[:3]...)
	for i, name := range acceptors[:3] {
		s.eachFile(name, func(path string, size int64) {
			data, err := os.ReadFile(path)
			s.must(err)
			if i != 0 {
				data = data[:len(data)/2]
			}
			for n := 0; i != 1 && n < len(data); n += 1 + random.IntN(20_000) {
				data[n] ^= 1 << random.IntN(8)
			}
			s.must(os.WriteFile(path, data, 0o600))
		})
	}
	s.start(acceptors[:3]...)
	s.wantAppends()
	s.wantHealthy()
	for _, name := range acceptors[:3] {
		for _, err := range s.dial(client.Options{Node: name}).Read(s.ctx, client.Query{Fresh: true}) {
			s.must(err) // and whatever rot the scrub had not reached is now known
		}
	}
	s.wantAppends()
	s.wantHealthy()
	s.replaceWithNew(acceptors[3])
	s.erase(acceptors[4:]...)
	s.end(acceptors[0])
}

func (s *story) replaceWithNew(leaver string) {
	s.Helper()
	heir, err := s.cluster.Add(s.ctx)
	s.must(err)
	s.replace(swaps([]string{leaver}, heir.Name))
	s.erase(leaver)
}

func (s *story) ackedAtLeast(want int) error {
	if _, acked := s.load.Counts(); int(acked) < want {
		return fmt.Errorf("%d appends are acknowledged, want %d", acked, want)
	}
	return nil
}

func TestTwentyTimesTheRetentionGoesThroughTheArchive(t *testing.T) {
	slowtest.Mark(t)
	// The slack is that of docs/design/storage.md. It covers the archive's delay, the spare segments and the evidence.
	const retention, entryBytes, slack = 1 << 20, 1000, 24 << 20
	s := beginWith(t, dev.Options{Retain: retention, Archive: "file://" + t.TempDir()}, 2000)
	acceptors, most := s.acceptors(), int64(0)
	s.await(func() error {
		used := int64(0)
		s.eachFile(acceptors[0], func(_ string, size int64) { used += size })
		most = max(most, used)
		return s.ackedAtLeast(20 * retention / entryBytes)
	})
	if t.Logf("at most %d KiB on a disk", most>>10); most > retention+slack {
		t.Errorf("that is over a retention of %d KiB and a slack of %d KiB", retention>>10, slack>>10)
	}
	s.replaceWithNew(acceptors[1])
	s.end(slices.Max(s.acceptors()))
}
