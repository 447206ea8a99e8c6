package hl7

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"example.com/kestrel/ledger"
)

func TestACursorEntersAnEraOnlyWithNothingThatWasLost(t *testing.T) {
	for _, c := range []struct {
		next             ledger.Position
		waiting, refusal string
	}{
		{3, "2-ann.hl7", ""},
		{5, "4-ann.hl7", ""},
		{6, "4-ann.hl7", "the 0 undelivered files from position 5 on, and set next_position in the cursor to 5"},
		{3, "5-ann.hl7", "the 1 undelivered files from position 5 on, and set next_position in the cursor to 3"},
	} {
		d := &delivery{Outbound: Outbound{Logger: slog.New(slog.DiscardHandler)}, cursor: cursor{Next: c.next}}
		check(t, d.undelivered.open(filepath.Join(t.TempDir(), "cursor")))
		check(t, d.undelivered.add(c.waiting, anOrder))
		err := d.enterEra(1, 5)
		if (err == nil) != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) || (d.cursor.Era == 1) != (err == nil) || d.cursor.Next != c.next {
			t.Errorf("%+v: the cursor is %+v: %v", c, d.cursor, err)
		}
	}
}

func TestACursorMayBeEditedOnWindows(t *testing.T) {
	want := cursor{Log: "ours", Next: 3, Reached: 3}
	for _, charset := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		saved, err := charset.NewEncoder().Bytes(want.encode())
		check(t, err)
		path := filepath.Join(t.TempDir(), "cursor")
		check(t, os.WriteFile(path, saved, 0o600))
		if got, err := loadCursor(path, cursor{Log: "ours"}, 5); err != nil || got != want {
			t.Errorf("saved in %v, the cursor is %+v: %v", charset, got, err)
		}
	}
}

func TestALinkIsNoWayRoundACursorsLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	lock, err := lockCursor(path)
	check(t, err)
	defer lock.Close()
	check(t, os.Symlink(path, path+"-link"))
	if _, err := lockCursor(path + "-link"); !strings.Contains(fmt.Sprint(err), "symbolic link") {
		t.Errorf("a second bridge gets: %v", err)
	}
}
