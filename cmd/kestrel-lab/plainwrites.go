package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/tools/bench"
)

// Plain writes are one writer for each acceptor, which overwrites a file of its own and syncs after each write, as fast as it can.
const (
	plainWriteBytes = 1 << 20
	plainFileBytes  = 16 << 20
	plainWritesFor  = time.Second
)

// plainWrites is what the disk gave with no Kestrel in the way. A run can do no better.
type plainWrites struct {
	MBPerS float64 `json:"mb_per_s"` // of all the writers
	P50MS  float64 `json:"p50_ms"`   // for a write and its sync
	MaxMS  float64 `json:"max_ms"`
}

func (p plainWrites) String() string {
	return fmt.Sprintf("%.0f MB a second, median %.1f ms, longest %.1f ms", p.MBPerS, p.P50MS, p.MaxMS)
}

// timePlainWrites uses the disk of the cluster's folder.
func timePlainWrites() (_ plainWrites, err error) {
	dir, err := os.MkdirTemp("", "kestrel-")
	if err != nil {
		return plainWrites{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	data := vfs.Contiguous(plainWriteBytes)[:plainWriteBytes]
	_, _ = rand.Read(data) // never fails
	// The first pass only makes the files.
	if _, err := writePlainly(dir, data, func(writes int) bool { return writes < plainFileBytes/plainWriteBytes }); err != nil {
		return plainWrites{}, err
	}
	began := time.Now()
	waits, err := writePlainly(dir, data, func(writes int) bool { return writes == 0 || time.Since(began) < plainWritesFor })
	if err != nil {
		return plainWrites{}, err
	}
	slices.Sort(waits)
	rate := math.Round(float64(len(waits)) * plainWriteBytes / 1e6 / time.Since(began).Seconds())
	return plainWrites{rate, bench.Milliseconds(waits[len(waits)/2]), bench.Milliseconds(slices.Max(waits))}, nil
}

// writePlainly runs each writer while it has more to do, and returns how long each write took.
func writePlainly(dir string, data []byte, more func(writes int) bool) ([]time.Duration, error) {
	var writers errgroup.Group
	waits := make([][]time.Duration, swapAcceptors)
	for i := range waits {
		writers.Go(func() error {
			file, err := vfs.OS{}.Open(filepath.Join(dir, fmt.Sprint(i)), vfs.Write|vfs.Direct)
			if err != nil {
				return err
			}
			for n := 0; err == nil && more(n); n++ {
				began := time.Now()
				_, err = file.WriteAt(data, int64(n*plainWriteBytes%plainFileBytes))
				err = errors.Join(err, file.Sync())
				waits[i] = append(waits[i], time.Since(began))
			}
			return errors.Join(err, file.Close())
		})
	}
	err := writers.Wait()
	return slices.Concat(waits...), err
}
