package packer

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/ledger"
)

func TestAProbeTakesOnlyANewReceiptForItsEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = time.Second / 4
		m := New(Config{})
		m.head = &ledger.Header{Height: 7}
		receive := func() {
			m.meter.note(time.Now().Add(-wait), time.Now(), nil)
			m.meter.flush(time.Now())
		}
		receive()
		if _, answered := m.meter.awaitReceipt(t.Context()); answered {
			t.Error("a receipt from before the probe passes for evidence")
		}
		time.AfterFunc(probeListens/2, receive)
		if block, took, err := m.Probe(t.Context()); block != 7 || took != wait || err != nil { // the packer does not run, so a pack would get no answer
			t.Errorf("the probe gives block %d after %v: %v", block, took, err)
		}
	})
}
