package machine

import (
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/kestrel/internal/node"
	"example.com/kestrel/internal/store/disk/vfs"
)

// A node on the real machine that has SlowableVariable in its environment takes SlowSync longer for each sync, once it is sent SlowSignal.
// The simulated disk could do the same, but at the peak its shadow costs more than the fault does.
const (
	SlowableVariable = "KESTREL_LAB_SLOWABLE_DISK"
	SlowSignal       = syscall.SIGUSR1
	SlowSync         = 500 * time.Millisecond
)

func realMachine() node.Machine {
	m := node.RealMachine()
	m.FS = pacedIfAsked(m.FS)
	if os.Getenv(SlowableVariable) == "" {
		return m
	}
	disk := &slowable{FS: m.FS}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, SlowSignal)
	go func() {
		<-signals
		disk.delay.Store(int64(SlowSync))
	}()
	m.FS = disk
	return m
}

type slowable struct {
	vfs.FS
	delay atomic.Int64
}

func (d *slowable) wait() { time.Sleep(time.Duration(d.delay.Load())) }

func (d *slowable) SyncDir(dir string) error {
	d.wait()
	return d.FS.SyncDir(dir)
}

func (d *slowable) Open(name string, flags vfs.Flags) (vfs.File, error) {
	f, err := d.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return slowableFile{f, d}, nil
}

type slowableFile struct {
	vfs.File
	disk *slowable
}

func (f slowableFile) Sync() error {
	f.disk.wait()
	return f.File.Sync()
}
