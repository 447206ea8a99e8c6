package main

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func trial(name string) bool { return strings.Contains(os.Getenv("KESTREL_TRIAL"), name) }

var creating sync.Mutex

func trialCreate(path string) (*os.File, error) {
	if trial("lock") {
		creating.Lock()
		defer creating.Unlock()
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func trialSyncFile(file *os.File) error {
	switch {
	case trial("syncfs"):
		return nil
	case trial("range"):
		return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	}
	return file.Sync()
}

func trialSync(dir string, batch []queuedReceipt) {
	var syncs errgroup.Group
	syncs.SetLimit(filesAtOnce)
	if trial("syncfs") {
		folder, _ := os.Open(dir)
		defer folder.Close()
		syncs.Go(func() error { return unix.Syncfs(int(folder.Fd())) })
	}
	for _, r := range batch {
		if r.receipt != nil && trial("range") {
			syncs.Go(func() error { return syncPath(fmt.Sprintf("%s/%d.json", dir, r.receipt.Position)) })
		}
	}
	if err := syncs.Wait(); err != nil {
		panic(err)
	}
}
