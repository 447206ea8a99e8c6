package attack

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

var withoutFrameQuota = plant.Edit{File: "internal/server/framequota.go", Old: "return q.bytes.take(bytes)", New: "return nil"}

func init() {
	register(Attack{
		Name:       "bulk",
		Story:      "a writer sends every acceptor packs with bodies of under a hundred bytes, each of which unpacks to 3 MiB",
		Cluster:    lowLimits,
		Play:       playBulk,
		WithoutFix: withoutRates,
	})
	register(Attack{
		Name:       "streams",
		Story:      "a writer opens hundreds of streams to one acceptor, each on its own connection, and stuffs each with the largest messages",
		Cluster:    lowLimits,
		Play:       playStreams,
		WithoutFix: []plant.Edit{withoutFrameQuota},
	})
	register(Attack{
		Name:       "stuff",
		Story:      "a writer stuffs all the streams of entries that it may open at its own hospital's node with the largest messages",
		Play:       func(ctx context.Context, s *Scene) error { return playStuff(ctx, s, false) },
		WithoutFix: []plant.Edit{withoutFrameQuota},
	})
	register(Attack{
		Name:       "stuff-vouched",
		Story:      "the same as stuff, with a link of 0 for each entry, by which the writer vouches for those before",
		Play:       func(ctx context.Context, s *Scene) error { return playStuff(ctx, s, true) },
		WithoutFix: []plant.Edit{withoutFrameQuota},
	})
	register(Attack{
		Name:  "sessions",
		Story: "a writer sends entries in descending order, and then gives each a new writer id, to push other writers out of the session table",
		Play:  playSessions,
		WithoutFix: []plant.Edit{
			{File: "internal/consensus/state/sessions.go", Old: "cohortID{system, w.Date > 0}", New: `cohortID{"", w.Date > 0}`},
		},
	})
}

func playBulk(ctx context.Context, s *Scene) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	log, zeros := s.Operator.Genesis().ID(), make([]byte, ledger.MaxPayloadBytes)
	entries := [][]byte{f.kioskEntry("w", 1, zeros), f.kioskEntry("w", 2, zeros), f.kioskEntry("w", 3, zeros)}
	p, _, err := pack.Make(log, f.PrivateKey, ledger.PackHeader{Signer: *f.Signer(), Number: 1}, entries, nil)
	if err != nil {
		return err
	}
	var runs atomic.Uint64
	var listed atomic.Int64
	f.storm(ctx, 4, func(ctx context.Context, node *rawNode) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := node.openPacks(ctx)
		header := p.PackHeader
		for err == nil {
			var res *api.PackStreamResponse
			if res, err = stream.Receive(); err != nil {
				break
			}
			answers := len(res.Expired)
			for _, l := range res.Listed {
				answers += len(l.Placements)
				listed.Add(int64(len(l.Placements)) * int64(p.Bytes))
			}
			if header.Last == 0 {
				answers = 8 // in flight from now on
			}
			for header.Last = ledger.Height(res.Height) + ledger.PackWindow/2; answers > 0 && err == nil; answers-- {
				header.Run = runs.Add(1)
				err = stream.Send(wholePack(&ledger.Pack{PackHeader: header.Sign(log, f.PrivateKey), Summary: p.Summary, Body: p.Body}))
			}
		}
		return err
	})
	s.Say("each pack has %d bytes on the wire", len(p.Body))
	if f.checkRate("bytes", &listed, f.rates.AppendBytes) {
		f.checkNamed(ctx)
	}
	if listed.Load() == 0 {
		return fmt.Errorf("no pack of %s was listed", f.Name)
	}
	s.EndLoad()
	return nil
}

func playStreams(ctx context.Context, s *Scene) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var sent atomic.Int64
	message := &api.PackStreamRequest{Body: make([]byte, api.MaxRequestBytes-1<<10)}
	for range 300 {
		node, err := s.rawAPI("n1", f.ClientTLS(), nil)
		if err != nil {
			return err
		}
		running.Go(func() {
			stream, err := node.openPacks(ctx)
			if err == nil {
				_, err = stream.Receive()
			}
			for ; err == nil; err = stream.Send(message) {
				sent.Add(1)
			}
		})
	}
	// It goes on until the node takes no more. With the default limits, a node goes on taking a hundred a second.
	began := time.Now()
	for last := int64(-1); sent.Load() > last+8 && time.Since(began) < HarmTimeout; time.Sleep(floodFor / 2) {
		last = sent.Load()
	}
	f.checkNamed(ctx)
	return nil
}

func playStuff(ctx context.Context, s *Scene, vouched bool) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	s.memoryCeiling = memoryCeiling * 3 / 4
	message := new(api.AppendStreamRequest)
	for bytes := 0; bytes < api.MaxRequestBytes-1<<10; {
		entry := f.kioskEntry("w", len(message.Entries)+2, []byte{1}) // they wait for the first, which never comes
		message.Entries = append(message.Entries, entry)
		bytes += len(entry) + 2
		if vouched {
			message.Links = append(message.Links, 0)
			bytes += 8
		}
	}
	f.nodes = nil
	for range keyStreams {
		node, err := s.rawAPI("n4", f.ClientTLS(), nil)
		if err != nil {
			return err
		}
		f.nodes = append(f.nodes, node)
	}
	f.storm(ctx, 1, func(ctx context.Context, node *rawNode) error {
		stream, err := node.AppendStream(ctx)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = stream.CloseRequest() }) // which ends a Send that waits
		for err == nil {
			err = stream.Send(message)
		}
		return err
	})
	time.Sleep(floodFor)
	f.checkNamed(ctx)
	return nil
}

func playSessions(ctx context.Context, s *Scene) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	idle := map[string]*client.Writer{}
	for _, hospital := range []string{floodHospital, "hospital-05"} {
		c, err := s.Dial(ctx, hospital, client.Options{})
		if err == nil {
			idle[hospital], err = c.NewWriter(ctx)
		}
		if err == nil {
			_, err = idle[hospital].Append(ctx, "", []byte("first"))
		}
		if err != nil {
			return err
		}
	}
	var entries [][]byte
	for sequence := 43_000; sequence > 1; sequence-- {
		entries = append(entries, f.kioskEntry("w", sequence, []byte{1}))
	}
	if err := f.stream(ctx, "in descending order", entries); err != nil {
		return err
	}
	for round := range 4 {
		head, err := f.nodes[3].Head(ctx, &api.HeadRequest{})
		if entries = nil; err != nil {
			return err
		}
		for i := range state.MaxSessions / 2 {
			entries = append(entries, f.kioskEntry(fmt.Sprintf("%d.%d@%d", round, i, head.NextPosition), 1, []byte{1}))
		}
		if err := f.stream(ctx, "under new ids", entries); err != nil {
			return err
		}
	}
	for hospital, w := range idle {
		if _, err := w.Append(ctx, "", []byte("second")); err != nil {
			s.Harm("a writer of %s that was idle meanwhile is refused: %v", hospital, err)
		}
	}
	return nil
}

// stream sends entries to the flooder's own node, and waits for an answer to each.
func (f *flooder) stream(ctx context.Context, how string, entries [][]byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := f.nodes[3].AppendStream(ctx)
	if err != nil {
		return err
	}
	defer stream.CloseResponse() //nolint:errcheck // the stream is over
	began, refused := time.Now(), 0
	go func() { _, _ = stream.Send(&api.AppendStreamRequest{Entries: entries}), stream.CloseRequest() }() // Receive gives any error
	for res := new(api.AppendStreamResponse); err == nil; res, err = stream.Receive() {
		refused += len(res.Refusals)
	}
	f.scene.Say("of %d entries %s, n4 refused %d, and after %v said: %v", len(entries), how, refused, time.Since(began).Round(time.Millisecond), err)
	return nil
}
