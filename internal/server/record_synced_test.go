package server_test

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

func TestEveryOrderThatIsGivenIsOnRecordAtAPowerCut(t *testing.T) {
	for _, call := range everyCall() {
		name := path.Base(call)
		if !slices.Contains([]string{"Read", "ReadPage", "Lookup", "Receipt", "Trace"}, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			files := vfs.NewMem()
			files.Intercept(func(file string) error { // so that no batch is saved in time
				if strings.Contains(file, "-routine-") {
					return syscall.ENOSPC
				}
				return nil
			})
			w := startRecorder(t, files)
			w.first = w.add(wardOrders...)
			c := w.keyAt(w.url, "south", "reader,writer")
			c.rawAnswer(call, w.prying()[name][0])
			left := disk.Folder{FS: files.Crash(func() bool { return false }), Dir: "data"}
			names, err := left.List(disclosure.Folder)
			w.must(err)
			recorded := false
			for file := range names {
				data, err := left.Read(fmt.Sprint(disclosure.Folder, "/", file), 0, 0, disk.ToEnd)
				w.must(err)
				recorded = recorded || bytes.Contains(data, []byte("ward"))
			}
			if !recorded {
				t.Errorf("%s was answered with no record on the disk", name)
			}
		})
	}
}
