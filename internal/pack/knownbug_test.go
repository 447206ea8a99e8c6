package pack

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A node packs its hospital's systems' entries together, and whoever watches a link sees the size.
func TestKnownBugAPacksSizeConfirmsAGuessAtAnotherSystemsOrder(t *testing.T) {
	const order = "ORC|NW|4711|RXO|methadone 40 mg by mouth, once daily, supervised"
	entry := func(system, payload string) []byte {
		return ledger.Marshal(&ledger.Entry{Origin: "mercy", System: system, Writer: "w@7", Sequence: 1, Payload: []byte(payload)})
	}
	sizeBeside := func(guess string) int {
		filler := entry("kiosk", string(make([]byte, 4096))) // so that the pack is worth compressing
		return len(mustMake(t, ledger.RoleNode, [][]byte{entry("ward", order), entry("lab", guess), filler}).Body)
	}
	var broken error
	if sizeBeside(order) < sizeBeside("ORC|NW|4711|RXO|metformin 50 mg with food, twice a day, unwatched"[:len(order)]) {
		broken = errors.New("the right guess makes the smaller pack")
	}
	knownbug.Expect(t, broken, "the smaller pack")
}
