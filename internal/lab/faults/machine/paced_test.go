package machine

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/store/disk/vfs"
)

func TestAPacedDiskSharesItsRateAmongReadsAndWrites(t *testing.T) {
	t.Setenv(DiskRateVariable, "1e6")
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		disk := pacedIfAsked(vfs.OS{})
		time.Sleep(time.Hour) // which must not be saved up
		began := time.Now()
		var files sync.WaitGroup
		for i := range 2 {
			files.Go(func() {
				f, err := disk.Open(filepath.Join(dir, fmt.Sprint(i)), vfs.Write)
				if err != nil {
					t.Error(err)
					return
				}
				_, unwritten := f.WriteAt(make([]byte, 500_000), 0)
				_, unread := f.ReadAt(make([]byte, 500_000), 0)
				if err := errors.Join(unwritten, unread, f.Close()); err != nil {
					t.Error(err)
				}
			})
		}
		files.Wait()
		if took := time.Since(began); took != 2*time.Second-diskBurst {
			t.Errorf("2 MB took %v at 1 MB a second", took)
		}
	})
}
