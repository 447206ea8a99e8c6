package packer

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

const (
	// probeWriter is dated beyond the end of any log. So a block skips its entry, which takes no position and leaves no session.
	probeWriter = "probe@4611686018427387904"
	// A probe waits for a real receipt for probeListens, and looks for one at each tickInterval.
	probeListens = time.Second
)

// Probe finds out whether an append works now, and how long one takes. It returns the highest block that the packer then knows to be committed.
// A caller's receipt is the evidence, if one comes soon. Otherwise Probe sends a pack whose one entry a block lists and skips.
func (m *Packer) Probe(ctx context.Context) (block ledger.Height, took time.Duration, err error) {
	took, answered := m.meter.awaitReceipt(ctx)
	if !answered {
		began := time.Now()
		err = m.sendSkipped(ctx)
		took = time.Since(began)
	}
	if err != nil {
		return 0, took, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.head.Height, took, nil
}

// awaitReceipt returns the mean wait of the next receipts, unless none comes within probeListens.
func (m *Meter) awaitReceipt(ctx context.Context) (mean time.Duration, ok bool) {
	before := m.Waits().Receipts
	for began := time.Now(); time.Since(began) < probeListens && await.Sleep(ctx, tickInterval); {
		if now := m.Waits().Receipts; now.Count > before.Count {
			return time.Duration((now.Seconds - before.Seconds) / float64(now.Count-before.Count) * float64(time.Second)), true
		}
	}
	return 0, false
}

func (m *Packer) sendSkipped(ctx context.Context) error {
	if m.DisksFull() {
		return ErrDisksFull
	}
	signer := &m.config.Signer
	c := &call{stream: m.Open(signer.Name), answers: make([]Answer, 1)}
	c.stream.probe = true
	defer c.stream.Close()
	entry := ledger.Entry{Origin: signer.Hospital, System: signer.Name, Writer: probeWriter, Sequence: 1, Payload: []byte{0}}
	if err := c.stream.Send(ctx, [][]byte{ledger.Marshal(&entry)}, nil); err != nil {
		return err
	} else if err := c.wait(ctx); err != nil {
		return err
	} else if err := c.answers[0].Err; !errors.Is(err, ErrExpired) { // only a proved skip gives that
		return err
	}
	return nil
}
