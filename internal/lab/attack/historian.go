package attack

import (
	"context"
	"errors"
	"os"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// These are kinds of frame under the history topic. Package replicate has the format.
const (
	askSpan         = 1
	askChain        = 2
	historyFound    = 5
	historyNotFound = 6
)

// A historyRequest is a frame that asks.
type historyRequest struct {
	kind               uint8
	id                 uint64
	heights            blockstore.Range
	hash               ledger.Hash
	position, maxBytes uint64
	whole              bool
}

func (r *historyRequest) Code(c *ledger.Codec) {
	ledger.Byte(c, &r.kind)
	ledger.Uint64(c, &r.id)
	r.heights.Code(c)
	r.hash.Code(c)
	ledger.Uint64(c, &r.position)
	ledger.Uint64(c, &r.maxBytes)
	c.Bool(&r.whole)
}

// historian returns a trick that answers each request for history with what answer returns. Nil is "not found".
func historian(rogue *liar.Rogue, answer func(*historyRequest) ledger.Coder) func(ledger.Key, []byte) {
	reply := func(from ledger.Key, frame []byte) {
		var r historyRequest
		if ledger.Unmarshal(frame, &r) != nil {
			return
		}
		out := append([]byte{historyNotFound}, frame[1:9]...) // with the request's id
		if body := answer(&r); body != nil {
			out[0] = historyFound
			out = ledger.Append(out, body)
		}
		rogue.Network.Send(from, peer.History, out)
	}
	return func(from ledger.Key, frame []byte) { go reply(from, frame) } // so that answer may lock the rogue
}

// goodParent returns a trick that feeds replicas the true log, until ctx ends. A replica asks a parent
// that has failed it only after all others, so a liar that wants to be asked for history must not fail it.
func goodParent(ctx context.Context, rogue *liar.Rogue) func(ledger.Key, []byte) {
	config := follow.RelayConfig{
		Read:    rogue.Read,
		Send:    func(to ledger.Key, frame []byte) { rogue.Network.Send(to, peer.Relay, frame) },
		Differs: func(ledger.Height, ledger.Hash) bool { return false },
		Wake:    func() {},
		Admit:   func([]state.NodeInfo) {},
	}
	rogue.Do(func(core *paxos.Core) { config.Lineage = core.Lineage })
	relay := follow.NewRelay(config, rogue.Status())
	go func() {
		for pause(ctx, lieEvery) {
			relay.Publish(rogue.Status())
		}
	}()
	return func(from ledger.Key, frame []byte) { _ = relay.Receive(from, frame) } // a liar has no one to complain to
}

// maxRejoins bounds how often a node joins until it happens to ask the liar. It asks one of about four peers, at random.
const maxRejoins = 60

// rejoin starts a node again with an empty disk.
func (s *Scene) rejoin(ctx context.Context, name string) error {
	node, err := s.Node(name)
	if err != nil {
		return err
	}
	return errors.Join(s.Stop(name), os.RemoveAll(node.DataDir), s.Start(ctx, name))
}
