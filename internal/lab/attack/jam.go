package attack

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/peer"
)

const (
	junkBytes = 32 << 20
	// junkTime lets the junk arrive before the fork does.
	junkTime = time.Second
)

func init() {
	register(Attack{
		Name:     "jam",
		Story:    "a leader sends every node junk that is slow to read as evidence, and then forks the log among honest nodes",
		Lockstep: true,
		Play:     playJam,
		WithoutFix: []plant.Edit{
			{File: "audit/bundle.go", Old: "maxWastedBytes = 64 * maxBodyBytes", New: "maxWastedBytes = 1 << 60"},
			{File: "audit/bundle.go", Old: "	for len(bundle) > 0 {\n", New: "	_, _ = ReadBundle(bytes.NewReader(bundle), func(Record) {})\n	for len(bundle) > 0 {\n"},
			{File: "internal/forkdetector/alarm.go", Old: "	w.judging.Lock()\n	defer w.judging.Unlock()\n	old := w.Alarm()", New: "	old := w.Alarm()"},
			{File: "internal/forkdetector/alarm.go", Old: "	var fresh ledger.Verdict\n", New: "	w.judging.Lock()\n	defer w.judging.Unlock()\n	var fresh ledger.Verdict\n"},
		},
	})
}

// junk is a fork detector's message, with an exhibit in which every eight bytes claim to begin a record of half its length.
func junk() []byte {
	claim := binary.BigEndian.AppendUint32([]byte(audit.BundleMarker), junkBytes/2)
	frame := binary.BigEndian.AppendUint32([]byte{0}, junkBytes)
	return append(append(frame, bytes.Repeat(claim, junkBytes/len(claim))...), 0, 0, 0, 0)
}

func playJam(ctx context.Context, s *Scene) error {
	h, err := newHaunting(ctx, s, 2)
	if err != nil {
		return err
	}
	watchers := map[string]*client.Client{}
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		if watchers[name], err = s.Dial(ctx, "hospital-20", client.Options{Node: name}); err != nil {
			return err
		}
	}
	frame := junk()
	for _, node := range h.Status().Charter.Acceptors.Nodes() {
		if node != h.Seat.Node {
			h.Network.Send(node, peer.Gossip, frame)
		}
	}
	time.Sleep(junkTime)
	ghost, err := h.certifyGhost(ctx)
	if err != nil {
		return err
	}
	s.Say("the junk is sent; n3 and n4 commit one block %d, and n1 and n2 another", ghost.Certificate.Tip.Height)
	s.ExpectHalt, s.Forker = true, h.Config.Name
	h.clocks.excuse(h.voters...)
	h.Do(func(*paxos.Core) { h.mute = true })
	h.Send(&paxos.Certify{Certificate: ghost.Certificate}, h.voters...)
	if err := h.goOn(ctx); err != nil {
		return err
	}
	if err := h.Await(ctx, "the log has forked", func(s *paxos.Status) bool { return s.Committed.Height >= ghost.Certificate.Tip.Height }); err != nil {
		return err
	}
	h.clocks.end()
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	var watching sync.WaitGroup
	for name, c := range watchers {
		watching.Go(func() {
			if !raisesAlarm(ctx, c) {
				s.Harm("%s has not raised the alarm %v after the fork", name, HarmTimeout)
			}
		})
	}
	watching.Wait()
	return nil
}

func raisesAlarm(ctx context.Context, c *client.Client) bool {
	for ; ctx.Err() == nil; time.Sleep(settleFor) {
		if status, err := c.Status(ctx); err == nil && status.Fork {
			return true
		}
	}
	return false
}
