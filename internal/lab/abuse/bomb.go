package abuse

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/tools/dev"
	"example.com/kestrel/ledger"
)

var withoutSwellLimit = plant.Edit{File: "ledger/codec.go", Old: "const MaxSwellBytes = 256 << 20", New: "const MaxSwellBytes = 256 << 30"}

func init() {
	register(Attack{
		Name:    "bomb",
		Story:   "a replica sends an acceptor unsigned blocks that nobody asked for, which take forty times their size to decode",
		Cluster: dev.Options{Replicas: 1},
		Play:    func(ctx context.Context, s *Scene) error { return playBomb(ctx, s, "n6", 192<<20) },
		WithoutFix: []plant.Edit{
			{File: "internal/node/budget.go", Old: "lane != peer.Fetched, !n.isGuest(from):", New: "lane != peer.Fetched, true:"},
		},
	})
	register(Attack{
		Name:       "bomb-seated",
		Story:      "an acceptor sends another the same blocks, which it has to look at",
		Play:       func(ctx context.Context, s *Scene) error { return playBomb(ctx, s, "n5", memoryCeiling) },
		WithoutFix: []plant.Edit{withoutSwellLimit},
	})
}

// memoryCeiling is what no attack may take a node beyond, under the lab's light load.
const memoryCeiling = 1 << 30

// bombBlocks of swollenBlock make a frame of 42 MiB, which would decode to 1.6 GiB.
const bombBlocks = 5

// swollenBlock matches its header, and lists as many entries as a block can. Each takes one byte of a summary.
func swollenBlock() *state.Block {
	summary := ledger.Marshal(&pack.Summary{
		Systems: []string{""}, Runs: []pack.Run{{First: 1, Count: ledger.MaxPackEntries}}, Keys: make([]pack.Key, ledger.MaxPackEntries),
	})
	var l ledger.Listing
	l.Count, l.Summary, l.SummaryHash = ledger.MaxPackEntries, summary, sha256.Sum256(summary)
	b := &ledger.Block{Packs: slices.Repeat([]ledger.Listing{l}, state.MaxBlockPacks), Records: ledger.Marshal(new(state.Controls))}
	root := ledger.NewPackTree(b.Packs).Root()
	b.Root, b.Count, b.Control = root.Hash, root.Count, sha256.Sum256(b.Records)
	return &state.Block{Block: b}
}

func playBomb(ctx context.Context, s *Scene, attacker string, mostBytes int64) error {
	c, err := s.Steal(attacker)
	if err != nil {
		return err
	}
	answered := make(chan struct{}, 1)
	network, err := liar.Listen(c, func(_ ledger.Key, lane peer.Lane, _ []byte) {
		if lane == peer.Fetched && len(answered) == 0 {
			answered <- struct{}{}
		}
	})
	if err != nil {
		return err
	}
	defer network.Close()
	victim, block := c.Genesis.Founders[0].Enrolment.Key, swollenBlock()
	// The second frame is within the limit, so it is the worst that a node may have to decode.
	smaller := &ledger.Block{Packs: block.Packs[:700], Records: block.Records}
	root := ledger.NewPackTree(smaller.Packs).Root()
	smaller.Root, smaller.Count, smaller.Control = root.Hash, root.Count, block.Control
	for _, blocks := range [][]*state.Block{slices.Repeat([]*state.Block{block}, bombBlocks), {{Block: smaller}}} {
		frame := paxos.Encode(&paxos.Blocks{Pending: blocks})
		for sent, began := network.SentBytes(), time.Now(); network.SentBytes() < sent+uint64(len(frame)); time.Sleep(250 * time.Millisecond) {
			if network.Send(victim, peer.Fetched, frame); time.Since(began) > Patience {
				return fmt.Errorf("n1 does not read a frame of %d MiB", len(frame)>>20)
			}
		}
		// A fetch behind it on the same connection is answered once the frame has been dealt with.
		for answer := false; !answer; {
			network.Send(victim, peer.Fetched, paxos.Encode(&paxos.Fetch{From: 1 << 40}))
			select {
			case <-answered:
				answer = true
			case <-time.After(time.Second):
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	s.checkMemory(mostBytes)
	return nil
}

// checkMemory says which running node has had the most memory, and notes harm if that was above mostBytes. It needs Linux.
func (s *Scene) checkMemory(mostBytes int64) {
	nodes, _ := s.Nodes() // the final audit reports an error
	var worst string
	var worstKiB int64
	for _, node := range nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
		var kib int64
		if _, line, found := strings.Cut(string(status), "VmHWM:"); found {
			_, _ = fmt.Sscan(line, &kib)
		}
		if kib > worstKiB {
			worst, worstKiB = node.Name, kib
		}
	}
	if s.Say("%s has had the most memory: %d MiB", worst, worstKiB>>10); worstKiB<<10 > mostBytes {
		s.Harm("one key took %s to %d MiB, and the limit is %d", worst, worstKiB>>10, mostBytes>>20)
	}
}
