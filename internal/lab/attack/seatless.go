package attack

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// These attacks are by the key of a node that has no seat, at the peer port of every acceptor.

func init() {
	const does = " floods every lane of every acceptor, with the smallest requests and then with the longest frames, until it is shut out and revoked"
	withoutLaneBudget := []plant.Edit{{File: "internal/node/loop.go", Old: "n.holdBack(from, topic)", New: ""}}
	register(Attack{
		Name: "replica-flood", Story: "a replica" + does, Cluster: dev.Options{Replicas: 1}, WithoutFix: withoutLaneBudget,
		Play: func(ctx context.Context, s *Scene) error { return playLaneFlood(ctx, s, "n6") },
	})
	register(Attack{
		Name: "spare-flood", Story: "a spare" + does, Cluster: dev.Options{Spares: 1}, WithoutFix: withoutLaneBudget,
		Play: func(ctx context.Context, s *Scene) error { return playLaneFlood(ctx, s, "n6") },
	})
	register(Attack{
		Name: "released-flood", Story: "a released machine" + does, Cluster: dev.Options{Spares: 1}, WithoutFix: withoutLaneBudget,
		Play: func(ctx context.Context, s *Scene) error {
			if _, err := s.Operator.Replace(ctx, []client.Swap{{Old: "n5", New: "n6"}}, nil); err != nil {
				return err
			}
			return playLaneFlood(ctx, s, "n5")
		},
	})
}

const (
	// The flood sends a burst under each topic to each acceptor, and then rests. The honest writers are in this process too.
	burstFrames = 50
	burstEvery  = 2 * time.Millisecond

	// An acceptor takes 1,000 requests a second from a node without a seat, and has saved up for a few hundred.
	mostAnswersPerSecond = 2000

	// These are kinds of frame under the topics of package replicate, which has the formats.
	relayAsk  = 1
	bodyAsk   = 1
	bodyReply = 2
	mostRefs  = 1024
)

// A laneFlood is a stolen node's key, and the acceptors that it floods.
type laneFlood struct {
	config  *config.Node
	victims []ledger.Key
	answers atomic.Int64 // to its gossip
}

func playLaneFlood(ctx context.Context, s *Scene, name string) error {
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	status, err := s.Operator.Status(ctx)
	if err != nil {
		return err
	}
	c, err := s.Steal(name)
	if err != nil {
		return err
	}
	f := &laneFlood{config: c}
	for _, founder := range c.Genesis.Founders {
		if slices.Contains(status.Acceptors, founder.Enrolment.Name) {
			f.victims = append(f.victims, founder.Enrolment.Key)
		}
	}

	small := smallRequests(&v.order.Pack.PackHeader, status.Height)
	for _, frames := range append(inTurns(small), small) {
		f.answers.Store(0)
		began := time.Now()
		if err := f.during(frames, burstFrames, func() { time.Sleep(floodFor) }); err != nil {
			return err
		}
		if frames[peer.Gossip] == nil {
			continue
		}
		perSecond := float64(f.answers.Load()) / time.Since(began).Seconds() / float64(len(f.victims))
		s.Say("each acceptor answered its gossip %.0f times a second", perSecond)
		if perSecond > mostAnswersPerSecond {
			s.Harm("one key had %.0f answers a second from each acceptor", perSecond)
		}
	}

	long := longFrames()
	for _, frames := range inTurns(long) {
		if err := f.during(frames, 1, func() { time.Sleep(floodFor) }); err != nil {
			return err
		}
	}
	key := c.Credentials.Key
	return f.during(long, 1, func() {
		time.Sleep(floodFor)
		s.checkNamed(ctx, key)
		s.EndLoad()
		s.expelNode(ctx, c)
	})
}

// inTurns deals the topics out so that every turn uses every lane, and each topic has its lane to itself in some turn.
// Beside another topic, frames wait for that topic's budget too, and are lost when its junk closes the connection.
func inTurns(frames map[peer.Topic][][]byte) []map[peer.Topic][][]byte {
	byLane := map[peer.Lane][]peer.Topic{}
	most := 0
	for _, topic := range slices.Sorted(maps.Keys(frames)) {
		lane := topic.Lane()
		byLane[lane] = append(byLane[lane], topic)
		most = max(most, len(byLane[lane]))
	}
	turns := make([]map[peer.Topic][][]byte, most)
	for i := range turns {
		turns[i] = map[peer.Topic][][]byte{}
		for _, topics := range byLane {
			topic := topics[i%len(topics)]
			turns[i][topic] = frames[topic]
		}
	}
	return turns
}

// during sends each topic's frames in turn to every acceptor, on new connections, until meanwhile returns.
func (f *laneFlood) during(frames map[peer.Topic][][]byte, burst int, meanwhile func()) error {
	network, err := liar.Listen(f.config, func(_ ledger.Key, topic peer.Topic, _ []byte) {
		if topic == peer.Gossip {
			f.answers.Add(1)
		}
	})
	if err != nil {
		return err
	}
	var over atomic.Bool
	var sending sync.WaitGroup
	for topic, frames := range frames {
		sending.Go(func() {
			for turn := 0; !over.Load(); time.Sleep(burstEvery) {
				for range burst {
					for _, victim := range f.victims {
						network.Send(victim, topic, frames[turn%len(frames)])
					}
					turn++
				}
			}
		})
	}
	meanwhile()
	over.Store(true)
	sending.Wait()
	return network.Close()
}

// expelNode has the operator of a node's hospital shut it out of every acceptor, and then revoke it.
func (s *Scene) expelNode(ctx context.Context, c *config.Node) {
	operator, err := s.operatorOf(ctx, c.Credentials.Hospital)
	if err == nil {
		_, err = operator.ShutOut(ctx, c.Credentials.Key, time.Hour)
	}
	if err == nil {
		_, err = operator.ShutOut(ctx, c.Credentials.Key, 0) // so that the revocation meets the flood
	}
	if err == nil {
		_, err = operator.Revoke(ctx, c.Credentials.Key)
	}
	if err != nil {
		s.Harm("the key cannot be shut out and revoked while it floods: %v", err)
	}
}

// smallRequests returns the requests that cost an acceptor the most for their size.
func smallRequests(p *ledger.PackHeader, height ledger.Height) map[peer.Topic][][]byte {
	history := &historyRequest{kind: askSpan, id: 1, heights: blockstore.Range{Low: height, High: height}, maxBytes: 1 << 30}
	bodies := binary.BigEndian.AppendUint32([]byte{bodyAsk, 1}, mostRefs)
	id := p.ID()
	for range mostRefs {
		bodies = binary.BigEndian.AppendUint64(bodies, uint64(p.Last))
		bodies = append(bodies, id[:]...)
		bodies = append(binary.BigEndian.AppendUint64(bodies, uint64(height)), 1)
	}
	return map[peer.Topic][][]byte{
		peer.Control: {paxos.Encode(&paxos.Fetch{From: height}), paxos.Encode(new(paxos.Barrier))},
		peer.History: {ledger.Marshal(history)},
		peer.Gossip:  {gossipFrame(0, nil)},
		peer.Relay:   {ledger.Marshal(&relayRequest{id: 1, from: height}), ledger.Marshal(&relayRequest{census: make([]byte, 8<<10)})},
		peer.Asks:    {bodies},
	}
}

// longFrames returns frames that are as long as their topics allow, and that decode without an error where that keeps the connection open.
func longFrames() map[peer.Topic][][]byte {
	const long = ledger.MaxFrameBytes - 1<<10
	junk := make([]byte, long)
	unasked := slices.Concat([]byte{bodyReply, 1, 0, 0, 0, 1}, make([]byte, len(ledger.Hash{})), binary.BigEndian.AppendUint32(nil, long), junk, []byte{0})
	frames := map[peer.Topic][][]byte{}
	for topic := peer.Control; topic <= peer.Attestations; topic++ {
		frames[topic] = [][]byte{junk[:min(long, topic.MaxFrameBytes())]}
	}
	frames[peer.Gossip] = [][]byte{gossipFrame(long/len(ledger.Key{}), nil), gossipFrame(0, junk)}
	frames[peer.Relay] = [][]byte{ledger.Marshal(&relayRequest{census: junk})}
	frames[peer.Bodies] = [][]byte{unasked}
	frames[peer.OldBodies] = [][]byte{unasked}
	return frames
}

// gossipFrame is a fork detector's gossip that wants an answer, and lists so many convicted keys.
func gossipFrame(convicted int, exhibit []byte) []byte {
	frame := make([]byte, 1+4+1+8+1) // gossip, with no heads, no signed head, era 0 and no fork
	frame[0] = 1
	frame = binary.BigEndian.AppendUint32(frame, uint32(convicted))
	frame = append(frame, make([]byte, convicted*len(ledger.Key{})+8+1)...)
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(exhibit)))
	return slices.Concat(frame, exhibit, make([]byte, 4)) // and no proofs
}

// A relayRequest is a frame that asks for a stream of outlines. With id 0 it wants no answer.
type relayRequest struct {
	id     uint64
	from   ledger.Height
	info   *ledger.NodeInfo // of a node that wants to be admitted
	census []byte
}

func (r *relayRequest) Code(c *ledger.Codec) {
	ledger.Byte(c, new(uint8(relayAsk)))
	ledger.Uint64(c, &r.id)
	new(ledger.Round).Code(c)
	ledger.Uint64(c, &r.from)
	new(ledger.Hash).Code(c)
	ledger.Uint64(c, new(uint64(ledger.MaxFrameBytes)))
	c.Bool(new(true)) // it has another parent, so it is never refused
	c.Bool(new(true))
	new(state.ChunkIDs).Code(c)
	ledger.Optional(c, &r.info)
	c.Bytes(&r.census)
}
