package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

func TestKnownBugARecoveryNeedsRoomForASecondCopy(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{10, []ledger.Height{10}}.write(t, l, snapshot) // so it has one block more than the era keeps
	outcome, err := planFrom(t, l, dir).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	var holders []os.FileInfo
	for name, data := range contentsOf(t, filepath.Dir(outcome.SetAside)) {
		if strings.Contains(name, packstore.Dir) && strings.Contains(data, string(l.Block(2).Packs[0].Body)) {
			info, err := os.Stat(name)
			check(t, err)
			holders = append(holders, info)
		}
	}
	var broken error
	if len(holders) > 1 && !os.SameFile(holders[0], holders[1]) {
		broken = errors.New("the history is on the disk twice")
	}
	knownbug.Expect(t, broken, "on the disk twice")
}
