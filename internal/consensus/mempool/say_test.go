package mempool

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestABusyHolderKeepsItsMessagesApart(t *testing.T) {
	for short, gap := range map[bool]time.Duration{false: sayEvery, true: shortSayEvery} {
		m := New(ledger.Seat{}, nil, 0)
		if short {
			m.UseShortTimers()
		}
		const span = 30 * time.Millisecond
		said := 0
		for m.now = time.Second; m.now < time.Second+span; m.now += gap / 10 {
			m.say(new(heldPack))
			m.sayHeld()
			if len(m.unsaid) == 0 {
				said++
			}
		}
		if want := int(span/gap) + sayBurst; said != want {
			t.Errorf("with short timers %v, it sent %d messages, and not %d", short, said, want)
		}
	}
}
