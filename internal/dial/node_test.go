package dial

import (
	"context"
	"errors"
	"net"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

func TestAPinAdmitsOnlyItsNode(t *testing.T) {
	n1 := enrol.Identity{Name: "n1", Hospital: "north", Key: ledger.Key{1}}
	sibling := enrol.Identity{Name: "n2", Hospital: "north", Key: ledger.Key{2}}
	moved := enrol.Identity{Name: "n1", Hospital: "south", Key: n1.Key}
	for name, c := range map[string]struct {
		pin               *Pin
		admitted, refused enrol.Identity
	}{
		"name":     {&Pin{Name: "n1"}, moved, sibling},
		"key":      {&Pin{Key: n1.Key}, moved, sibling},
		"hospital": {&Pin{OneHospital: true}, sibling, moved},
		"refusal":  {&Pin{Refuse: refusing(&sibling.Key)}, moved, sibling},
	} {
		if err := errors.Join(c.pin.admit(&n1), c.pin.admit(&c.admitted)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if c.pin.admit(&c.refused) == nil || c.pin.Peer() != &c.admitted {
			t.Errorf("%s: %+v was let in", name, c.refused)
		}
	}
}

func refusing(barred *ledger.Key) func(ledger.Key) error {
	return func(key ledger.Key) error {
		if key == *barred {
			return errors.New("barred")
		}
		return nil
	}
}

type sink struct{ net.Conn }

func (sink) Write(p []byte) (int, error) { return len(p), nil }
func (sink) Close() error                { return nil }

func TestARefusedKeyEndsItsSocketsButNotItsSuccessors(t *testing.T) {
	var barred ledger.Key
	pin := &Pin{Name: "n1", Refuse: refusing(&barred)}
	guarded := pin.Guard(func(context.Context, string) (net.Conn, error) { return sink{}, nil })
	old, _ := guarded(t.Context(), "")
	if err := pin.admit(&enrol.Identity{Name: "n1", Key: ledger.Key{1}}); err != nil {
		t.Fatal(err)
	}
	barred = ledger.Key{1}
	if _, err := old.Write(nil); err == nil {
		t.Error("a barred key's socket is still in use")
	}
	fresh, _ := guarded(t.Context(), "")
	if _, err := fresh.Write(nil); err != nil {
		t.Errorf("the node's new key cannot begin its handshake: %v", err)
	}
}
