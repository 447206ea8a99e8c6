package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/pflag"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

// usualFlags is the run that docs/reference/performance.md describes.
var usualFlags = [][2]string{
	{"rate", "120000"}, {"duration", "30s"}, {"payload", "random"}, {"writers", "10000"}, {"clients", "60"}, {"scoped", "8"},
	{"archive", "s3"}, {"retain", "256MiB"}, {"fill", "true"}, {"plain-writes", "true"}, {"counts", "true"},
}

// usualBlanks is how many times its retention each seat preallocates. It keeps more than its retention while the archive lags.
const usualBlanks = 4

// applyUsual sets the usual run's flags, but for those that were given.
func (s *swap) applyUsual(flags *pflag.FlagSet) (err error) {
	for _, flag := range usualFlags {
		if !flags.Changed(flag[0]) {
			err = errors.Join(err, flags.Set(flag[0], flag[1]))
		}
	}
	if !flags.Changed("preallocate") {
		s.site.preallocate = usualBlanks * s.retain
	}
	return errors.Join(err, s.cmd.ValidateFlagGroups())
}

// fillRetentions appends a quarter more than a node retains, at the run's rate, so that the run drops as much as it adds.
// The entries are the first hospital's, so that they give no scoped hospital a patient.
func (s *swap) fillRetentions(ctx context.Context) error {
	const entryBytes = 1 << 10
	config := bench.Defaults()
	config.Rate, config.Payload = s.config.Rate, bench.Random
	config.Duration = max(time.Second, time.Duration(1.25*float64(s.retain)/entryBytes/config.Rate*float64(time.Second)))
	config.Profile = func(string) (*client.Profile, error) { return s.cluster.Profile(bench.HospitalName(0)) }
	cli.Progress(s.cmd, "filling the retentions for %.1f s", config.Duration.Seconds())
	load, err := bench.Start(ctx, config)
	if err == nil {
		err = load.Wait().Err()
	}
	if err != nil {
		return fmt.Errorf("filling the retentions: %w", err)
	}
	return nil
}

// outOfBlanks names the seats that have used up a store's preallocated files, and so may have written to new blocks of the disk.
func (s *swap) outOfBlanks() (names []string, _ error) {
	nodes, err := s.cluster.Nodes()
	if err != nil {
		return nil, err
	}
	for _, node := range nodes[:swapAcceptors+swapSpares] {
		_ = filepath.WalkDir(node.DataDir, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
			if err == nil && entry.Name() == "blanks" {
				if blanks, _ := os.ReadDir(path); len(blanks) == 0 {
					names = append(names, node.Name)
					return fs.SkipAll
				}
			}
			return nil
		})
	}
	return names, nil
}
