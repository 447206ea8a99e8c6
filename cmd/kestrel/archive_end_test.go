package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/tools/cli"
)

// The last receipt is of a later era, at a position that the stale copy has too.
func TestAStaleCopyOfAnArchiveGivesItsTimeAndFailsALaterReceipt(t *testing.T) {
	d := newDisaster(t, 3, true)
	receipts := t.TempDir()
	read := func(address string, receipt string) outcome {
		return kestrel(t, "", "archive", "read", "--genesis", d.GenesisPath(), "--raw", "--receipt", filepath.Join(receipts, receipt), address)
	}
	// appendAndCopy returns a copy of the archive that reaches the new entry.
	appendAndCopy := func(entry, receipt string) string {
		d.run(entry, "append --receipts "+filepath.Join(receipts, filepath.Dir(receipt))).exits(cli.ExitDone)
		for ctx := deadline(t); read(d.options.Archive, receipt).code != cli.ExitDone; time.Sleep(100 * time.Millisecond) {
			check(t, ctx.Err())
		}
		check(t, d.Down())
		copied := t.TempDir()
		check(t, os.CopyFS(copied, os.DirFS(strings.TrimPrefix(d.options.Archive, "file://"))))
		return "file://" + copied
	}
	first := appendAndCopy("a\n", "old/0.json")
	d.up()
	second := appendAndCopy("b\n", "old/1.json")
	read(first, "old/0.json").exits(cli.ExitDone, "ends before position 1, with a block of 20").prints("a\n")
	read(first, "old/1.json").exits(cli.ExitFailed, "position 1, which is beyond the end").prints("a\n")
	read(first, "missing.json").exits(cli.ExitUsage)

	live := strings.TrimPrefix(d.options.Archive, "file://")
	check(t, os.RemoveAll(live))
	check(t, os.CopyFS(live, os.DirFS(strings.TrimPrefix(first, "file://"))))
	d.strike()
	check(t, os.RemoveAll(d.OwnStoreDir())) // or the restore would go on from that
	d.restore()
	d.run("c\n", "append --receipts "+filepath.Join(receipts, "new")).exits(cli.ExitDone)
	read(second, "new/1.json").exits(cli.ExitFailed, "is of era 1")
}

func TestANodeIsSetUpWithAFolderOnlyIfThatIsAccepted(t *testing.T) {
	line := "node init --name a --peer a:1 --client a:2 --archive file:///mnt/archive --dir " + t.TempDir()
	kestrel(t, "", strings.Fields(line)...).exits(cli.ExitUsage, "--deletable-archive")
	kestrel(t, "", strings.Fields(line+" --deletable-archive")...).exits(cli.ExitDone)
}
