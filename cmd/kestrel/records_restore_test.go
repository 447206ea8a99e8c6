package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/slowtest"
)

func TestARestoreFromTheArchiveAloneBringsBackTheRecordsOfAccess(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 3, true)
	d.run("warfarin\n", "append --key ann").exits(0)
	d.run("", "lookup ann --fresh --user dr-early --purpose care").exits(0)
	archived := func(kind archive.Kind, text string) bool {
		objects, err := filepath.Glob(filepath.Join(strings.TrimPrefix(d.options.Archive, "file://"), "*", string(kind), "*/*/*/[0-9]*"))
		check(t, err)
		return slices.ContainsFunc(objects, func(object string) bool {
			data, _ := os.ReadFile(object)
			return bytes.Contains(data, []byte(text))
		})
	}
	for ctx := deadline(t); !archived(archive.Records, "dr-early") || !archived(archive.Bodies, "warfarin"); check(t, ctx.Err()) {
		time.Sleep(100 * time.Millisecond)
	}
	d.strike()
	d.restore()
	for ctx := deadline(t); !strings.Contains(d.run("", "access --key ann").stdout, "dr-early"); check(t, ctx.Err()) {
		time.Sleep(100 * time.Millisecond)
	}
}
