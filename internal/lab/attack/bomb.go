package attack

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

var withoutSwellLimit = plant.Edit{File: "ledger/codec.go", Old: "const MaxSwellBytes = 256 << 20", New: "const MaxSwellBytes = 256 << 30"}

var withoutDecodedOffers = plant.Edit{File: "internal/consensus/mempool/order.go", Old: "+decodedEntryBytes*int(o.Count)", New: ""}

func init() {
	register(Attack{
		Name:    "bomb",
		Story:   "a replica sends an acceptor unsigned blocks that nobody asked for, which take forty times their size to decode",
		Cluster: dev.Options{Replicas: 1},
		Play:    func(ctx context.Context, s *Scene) error { return playBomb(ctx, s, "n6", 192<<20) },
		WithoutFix: []plant.Edit{
			{File: "internal/node/budget.go", Old: "topic != peer.Fetched, !n.isUnseated(from):", New: "topic != peer.Fetched, true:"},
		},
	})
	register(Attack{
		Name:       "bomb-seated",
		Story:      "an acceptor sends another the same blocks, which it has to look at",
		Play:       func(ctx context.Context, s *Scene) error { return playBomb(ctx, s, "n5", memoryCeiling) },
		WithoutFix: []plant.Edit{withoutSwellLimit},
	})
	register(Attack{
		Name:  "bomb-lanes",
		Story: "an acceptor sends another the worst blocks that it has to look at, and the longest frames, on every lane at once",
		Play:  playBombLanes,
		WithoutFix: []plant.Edit{
			{File: "internal/node/budget.go", Old: "return len(frame) > swellingFrameBytes", New: "return false"},
		},
	})
	register(Attack{
		Name:       "bomb-offers",
		Story:      "an acceptor offers the leader packs that nobody holds, whose summaries take forty times their size to decode",
		Play:       playBombOffers,
		WithoutFix: []plant.Edit{withoutDecodedOffers},
	})
}

// memoryCeiling is what no attack may take a node beyond, under the lab's light load.
const memoryCeiling = 1 << 30

// bombBlocks of swollenBlock make a frame of 42 MiB, which would decode to 1.6 GiB.
const bombBlocks = 5 * 256

// bearableBlocks of swollenBlock decode to just under ledger.MaxSwellBytes.
const bearableBlocks = 175

// swollenBlock matches its header, and lists as many entries as a block can. Each takes one byte of a summary.
func swollenBlock() *state.Block {
	summary := ledger.Marshal(&pack.Summary{
		Systems: []string{""}, Runs: []pack.Run{{First: 1, Count: ledger.MaxPackEntries}}, Keys: make([]pack.Key, ledger.MaxPackEntries),
	})
	var l ledger.Listing
	l.Count, l.Summary, l.SummaryHash = ledger.MaxPackEntries, summary, sha256.Sum256(summary)
	b := &ledger.Block{Packs: slices.Repeat([]ledger.Listing{l}, ledger.MaxBlockEntries/ledger.MaxPackEntries), Records: ledger.Marshal(new(state.Controls))}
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
	network, err := liar.Listen(c, func(_ ledger.Key, topic peer.Topic, _ []byte) {
		if topic == peer.Fetched && len(answered) == 0 {
			answered <- struct{}{}
		}
	})
	if err != nil {
		return err
	}
	defer network.Close()
	victim, block := c.Genesis.Founders[0].Enrolment.Key, swollenBlock()
	// The second frame is within the limit, so it is the worst that a node may have to decode.
	for _, blocks := range [][]*state.Block{slices.Repeat([]*state.Block{block}, bombBlocks), slices.Repeat([]*state.Block{block}, bearableBlocks)} {
		frame := paxos.Encode(&paxos.Blocks{Pending: blocks})
		for sent, began := network.SentBytes(), time.Now(); network.SentBytes() < sent+uint64(len(frame)); time.Sleep(250 * time.Millisecond) {
			if network.Send(victim, peer.Fetched, frame); time.Since(began) > HarmTimeout {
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
	s.memoryCeiling = mostBytes
	return nil
}

// bombard has n5's key send frames to the first few acceptors for a while, whenever a lane has room.
func bombard(ctx context.Context, s *Scene, victims int, frames func(*config.Node) map[peer.Topic][][]byte) error {
	c, err := s.Steal("n5")
	if err != nil {
		return err
	}
	network, err := liar.Listen(c, func(ledger.Key, peer.Topic, []byte) {})
	if err != nil {
		return err
	}
	defer network.Close()
	byTopic := frames(c)
	for turn, began := 0, time.Now(); time.Since(began) < 2*floodFor && ctx.Err() == nil; turn++ {
		for _, victim := range c.Genesis.Founders[:victims] {
			for topic, frames := range byTopic {
				network.Send(victim.Enrolment.Key, topic, frames[turn%len(frames)])
			}
		}
		time.Sleep(50 * time.Millisecond)
	}
	s.Say("it has sent %d MiB", network.SentBytes()>>20)
	return nil
}

func playBombLanes(ctx context.Context, s *Scene) error {
	const junkBytes = 16 << 20
	// Five topics have no lane of their own, so their junk takes no room, and the node is allowed that much less.
	s.memoryCeiling = memoryCeiling - 5*junkBytes
	blocks := func(n int) []byte {
		return paxos.Encode(&paxos.Blocks{Pending: slices.Repeat([]*state.Block{swollenBlock()}, n)})
	}
	return bombard(ctx, s, 1, func(*config.Node) map[peer.Topic][][]byte {
		junk := make([]byte, junkBytes)
		frames := map[peer.Topic][][]byte{}
		for topic := peer.Control; topic <= peer.Attestations; topic++ {
			if topic.Lane() != peer.Fetched.Lane() { // junk there would close the connection that carries the worst frame
				frames[topic] = [][]byte{junk[:min(len(junk), topic.MaxFrameBytes())]}
			}
		}
		frames[peer.Control] = [][]byte{blocks(bearableBlocks * 2 / 3)}
		frames[peer.Blocks] = [][]byte{blocks(bearableBlocks)}
		frames[peer.Copies] = frames[peer.Blocks]
		// A frame may decode to twice its size besides, so padding lets it swell further.
		padded := make([]byte, ledger.MaxFrameBytes)
		copy(padded, blocks(2*bearableBlocks))
		frames[peer.Fetched] = [][]byte{padded}
		return frames
	})
}

func playBombOffers(ctx context.Context, s *Scene) error {
	s.memoryCeiling = memoryCeiling / 2
	status, err := s.Operator.Status(ctx)
	if err != nil {
		return err
	}
	return bombard(ctx, s, defaultAcceptors-1, func(c *config.Node) map[peer.Topic][][]byte {
		p := swollenBlock().Packs[0].Pack
		p.Signer = *c.Credentials.Signer()
		p.Last = status.Height + ledger.PackWindow
		var frames [][]byte
		for range 40 {
			offer := new(mempool.Offer)
			for range 100 {
				p.Number++
				offer.Packs = append(offer.Packs, p)
			}
			frames = append(frames, paxos.Encode(offer))
		}
		return map[peer.Topic][][]byte{peer.Blocks: frames}
	})
}

// checkMemory says which running node has had the most memory, and notes harm if that was above the ceiling. It needs Linux.
func (s *Scene) checkMemory() {
	mostBytes := cmp.Or(s.memoryCeiling, memoryCeiling)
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
	s.result.MemoryMiB = worstKiB >> 10
	if worstKiB<<10 > mostBytes {
		s.Harm("one key took %s to %d MiB, and the limit is %d", worst, worstKiB>>10, mostBytes>>20)
	}
}
