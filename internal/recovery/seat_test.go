package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// keysWithTicket returns the folder of a node's key, as it is once the node has drawn its seat in a plan.
func keysWithTicket(t *testing.T, plan *Plan, node ledger.Key) string {
	keys := t.TempDir()
	seat, _ := plan.Recovery.Signed.Matchmakers.SeatOf(node)
	check(t, os.WriteFile(ticketPath(keys, seat.Incarnation), nil, 0o600))
	return keys
}

// unsyncable is a disk with one folder in which nothing can be made durable.
type unsyncable struct {
	vfs.FS
	dir string
}

func (u unsyncable) SyncDir(dir string) error {
	if dir == u.dir {
		return errors.New("the folder cannot be synced")
	}
	return u.FS.SyncDir(dir)
}

func TestANodeThatHasLostItsDiskAndItsMarksGetsNoSeatAgain(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	node := l.Seat(0).Node
	isSeated := func(keys string) bool {
		outcome, err := plan.Apply(l.Genesis, node, filepath.Join(t.TempDir(), "data"), keys)
		check(t, err)
		return outcome.Seated
	}
	keys := keysWithTicket(t, plan, node)
	if !isSeated(keys) {
		t.Fatal("the node that drew the seat does not get it")
	}

	marks, err := filepath.Glob(filepath.Join(keys, "era-*"))
	check(t, err)
	for _, mark := range marks {
		check(t, os.Remove(mark))
	}
	drewAgain := t.TempDir()
	_, err = DrawSeat("n1", drewAgain)
	check(t, err)
	for name, keys := range map[string]string{"has lost its marks": keys, "has only its key": t.TempDir(), "has drawn again": drewAgain} {
		if isSeated(keys) {
			t.Errorf("a node that %s took its seat twice", name)
		}
	}
}

// A crash can come after the seat is written, and before the ticket is destroyed. The node can then be started.
func TestATicketThatACrashLeftGivesNoSeatAgain(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	node := l.Seat(0).Node
	for disk, marks := range map[string][]string{
		"an erased disk":               {"era-1.tried"},
		"a copy from a failed attempt": {"era-1.tried", "era-1.begun", "data/era-1.unused"},
	} {
		keys := keysWithTicket(t, plan, node)
		dir := filepath.Join(keys, "data")
		check(t, os.Mkdir(dir, 0o700))
		for _, mark := range marks {
			check(t, touch(filepath.Join(keys, mark)))
		}
		if outcome, err := plan.Apply(l.Genesis, node, dir, keys); err != nil || outcome.Seated {
			t.Errorf("on %s: %+v, %v", disk, outcome, err)
		}
	}
}

func TestOnlyADrawnSeatIsRead(t *testing.T) {
	keys := t.TempDir()
	drawn, err := DrawSeat("n1", keys)
	check(t, err)
	name, incarnation, err := ParseSeat(drawn)
	if found, _ := exists(ticketPath(keys, incarnation)); err != nil || name != "n1" || !found {
		t.Errorf("%s is read as %s and %x: %v", drawn, name, incarnation, err)
	}
	for _, bad := range []string{"n1", "n1=", drawn[:len(drawn)-1], drawn + "0"} {
		if _, _, err := ParseSeat(bad); err == nil {
			t.Errorf("%q passes for a seat", bad)
		}
	}
}
