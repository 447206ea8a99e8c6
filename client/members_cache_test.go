package client

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The file is not synced. A power cut keeps an overwritten file's old or new bytes, and can leave a new or truncated one with none.
func TestAPowerCutCannotEmptyTheRememberedMembers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "members")
	saveCache(path, []string{"north:7401", "south:7401", "east:7401"})
	before, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	saveCache(path, []string{"west:7401"})
	if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) || after.Size() < before.Size() {
		t.Errorf("the file was replaced or shortened: %v", err)
	}
	if data, _ := os.ReadFile(path); !slices.Equal(strings.Fields(string(data)), []string{"west:7401"}) {
		t.Errorf("it holds %q", data)
	}
}

// A link that leads nowhere stands for another user's file, which a test that runs as root could open.
func TestRememberedMembersThatCannotBeOpenedAreReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "members")
	if err := os.Symlink("no/such/folder", path); err != nil {
		t.Fatal(err)
	}
	saveCache(path, []string{"west:7401"})
	if data, err := os.ReadFile(path); string(data) != "west:7401\n" {
		t.Errorf("it holds %q: %v", data, err)
	}
}
