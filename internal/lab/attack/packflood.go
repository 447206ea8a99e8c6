package attack

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// These attacks are by a writer's key that signs its own packs, and sends them on pack streams.

func init() {
	for _, a := range []Attack{
		{Name: "crumbs", Play: floodWith(crumbs), Story: "a writer sends thousands of packs a second, each with one tiny entry and each from a packer of its own"},
		{Name: "probes", Play: floodWith(probes), Story: "a writer asks for a new block again and again, on all the pack streams that it may open"},
		{Name: "heavy", Play: floodWith(heavy), Story: "a writer has every acceptor forward and list packs with 3 MiB of random bytes"},
		{Name: "litter", Play: floodWith(litter), Story: "a writer has every acceptor check and sync the largest packs, on all the streams that it may open, and never offers them"},
		{Name: "strangers", Play: floodWith(strangers), Story: "a writer sends every acceptor packs in which each entry has a new writer"},
		{Name: "echo", Play: floodWith(echo), Story: "a writer offers a listed pack with a long proof again and again, on all the streams that it may open, and reads no answer"},
	} {
		a.Cluster = lowLimits
		a.WithoutFix = withoutNames
		register(a)
	}
	register(Attack{
		Name:  "hollow",
		Story: "a writer has every acceptor offer the leader packs that nobody holds, whose summaries take forty times their size to decode",
		Play:  floodWith(hollow),
		WithoutFix: []plant.Edit{
			{File: "internal/holder/account.go", Old: "offerOverheadBytes + decodedEntryBytes*int(p.Count)", New: "packOverheadBytes"},
			withoutDecodedOffers,
		},
	})
	register(Attack{
		Name:    "blockade",
		Story:   "a writer leaves packs at each acceptor to be forwarded to nobody, both itself and through another hospital's replica",
		Cluster: dev.Options{Replicas: 1},
		Play:    playBlockade,
		WithoutFix: []plant.Edit{
			{File: "internal/holder/account.go", Old: "accountID{from.Key, from.Via}", New: "accountID{}"},
		},
	})
}

// withoutNames takes out the rates, and the other limits that would name a key.
var withoutNames = append([]plant.Edit{
	withoutFrameQuota,
	{File: "internal/holder/stream.go", Old: "if s.overLimit == nil {", New: "if true {"},
}, withoutRates...)

// keyStreams is all that one key may have open at a node.
const keyStreams = 64

// A packFlood is a flooder that sends packs.
type packFlood struct {
	*flooder
	log          ledger.Hash
	runs         atomic.Uint64
	height       atomic.Uint64 // as an acceptor last gave it
	sent, listed atomic.Int64
}

func newPackFlood(s *Scene) (*packFlood, error) {
	f, err := newFlooder(s)
	return &packFlood{flooder: f, log: s.Operator.Genesis().ID()}, err
}

// sample makes a pack of one writer's entries, with random payloads.
func (f *packFlood) sample(entries, payloadBytes int) *ledger.Pack {
	var encoded [][]byte
	for i := range entries {
		payload := make([]byte, payloadBytes)
		rand.Read(payload)
		encoded = append(encoded, f.kioskEntry("w", i+1, payload))
	}
	return f.packOf(encoded)
}

func (f *packFlood) packOf(entries [][]byte) *ledger.Pack {
	p, _, err := pack.Make(f.log, f.PrivateKey, ledger.PackHeader{Signer: *f.Signer(), Number: 1}, entries, nil)
	if err != nil {
		panic("attack: " + err.Error())
	}
	return p
}

// again signs a pack as the first of a new packer, which so many blocks may list. The request asks for all that a pack needs.
func (f *packFlood) again(p *ledger.Pack, life ledger.Height) *api.PackStreamRequest {
	header := p.PackHeader
	header.Run = f.runs.Add(1)
	header.Last = ledger.Height(f.height.Load()) + life
	return wholePack(&ledger.Pack{PackHeader: header.Sign(f.log, f.PrivateKey), Summary: p.Summary, Body: p.Body})
}

// pour sends requests on so many streams to each node, as fast as they are taken, until the scene ends.
func (f *packFlood) pour(ctx context.Context, streams int, next func() *api.PackStreamRequest) {
	f.storm(ctx, streams, func(ctx context.Context, node *rawNode) error {
		ctx, cancel := context.WithCancel(ctx)
		var reading sync.WaitGroup
		defer reading.Wait()
		defer cancel()
		stream, err := node.openPacks(ctx)
		if err != nil {
			return err
		}
		read := func() error {
			res, err := stream.Receive()
			if err != nil {
				cancel()
				return err
			}
			f.height.Store(res.Height)
			for _, l := range res.Listed {
				f.listed.Add(int64(len(l.Placements)))
			}
			return nil
		}
		err = read()
		reading.Go(func() {
			for read() == nil {
			}
		})
		for ; err == nil; f.sent.Add(1) {
			time.Sleep(time.Millisecond) // the honest writers are in this process too
			err = stream.Send(next())
		}
		return err
	})
}

// floodWith returns the play of a flood, which begin sets going.
func floodWith(begin func(context.Context, *packFlood) error) func(context.Context, *Scene) error {
	return func(ctx context.Context, s *Scene) error {
		f, err := newPackFlood(s)
		if err != nil {
			return err
		}
		if err := begin(ctx, f); err != nil {
			return err
		}
		return f.watch(ctx, 2*floodFor)
	}
}

// watch lets the flood go on for a while, and then requires that the key is named.
func (f *packFlood) watch(ctx context.Context, d time.Duration) error {
	time.Sleep(d)
	f.scene.Say("in %v it sent %d requests, and %d packs were listed", d, f.sent.Load(), f.listed.Load())
	if f.sent.Load() == 0 {
		return errors.New("no node took a request")
	}
	f.checkNamed(ctx)
	return nil
}

// usualLife is what an honest packer gives its packs, and longestLife is nearly the most that an acceptor takes.
const (
	usualLife   = ledger.PackWindow / 2
	longestLife = ledger.PackWindow - 16
)

func crumbs(ctx context.Context, f *packFlood) error {
	p := f.sample(1, 1)
	f.pour(ctx, 16, func() *api.PackStreamRequest { return f.again(p, usualLife) })
	return nil
}

func probes(ctx context.Context, f *packFlood) error {
	f.pour(ctx, keyStreams, func() *api.PackStreamRequest { return &api.PackStreamRequest{Probe: f.runs.Add(1)} })
	return nil
}

func heavy(ctx context.Context, f *packFlood) error {
	p := f.sample(3, ledger.MaxPayloadBytes)
	f.pour(ctx, 4, func() *api.PackStreamRequest { return f.again(p, usualLife) })
	return nil
}

func litter(ctx context.Context, f *packFlood) error {
	p := f.sample(ledger.MaxPackEntries, 400)
	f.pour(ctx, keyStreams, func() *api.PackStreamRequest {
		request := f.again(p, 64) // a pack that has expired no longer counts against its signer
		request.Offer = false
		request.Forward = false
		return request
	})
	return nil
}

func strangers(ctx context.Context, f *packFlood) error {
	head, err := f.nodes[0].Head(ctx, &api.HeadRequest{})
	if err != nil {
		return err
	}
	var made atomic.Uint64
	f.pour(ctx, 1, func() *api.PackStreamRequest {
		n := made.Add(1) // the dates rise, or all would be refused once some had expired
		entries := make([][]byte, ledger.MaxPackEntries)
		for i := range entries {
			entries[i] = f.kioskEntry(fmt.Sprintf("%d@%d", i, head.NextPosition+n), 1, []byte{1})
		}
		return f.again(f.packOf(entries), usualLife)
	})
	return nil
}

func hollow(ctx context.Context, f *packFlood) error {
	f.scene.memoryCeiling = memoryCeiling / 2
	p := f.sample(ledger.MaxPackEntries, 1)
	p.Body = nil
	f.pour(ctx, keyStreams, func() *api.PackStreamRequest { return f.again(p, longestLife) })
	return nil
}

func echo(ctx context.Context, f *packFlood) error {
	// Every other entry is out of turn, so the proof has a skip for each.
	var entries [][]byte
	for i := range ledger.MaxPackEntries {
		entries = append(entries, f.kioskEntry(fmt.Sprint(i), 1+i%2, []byte{1}))
	}
	request := f.again(f.packOf(entries), usualLife)
	if err := f.list(ctx, request); err != nil {
		return err
	}
	request.Body = nil
	f.storm(ctx, keyStreams-1, func(ctx context.Context, node *rawNode) error {
		stream, err := node.openPacks(ctx)
		for ; err == nil; f.sent.Add(1) {
			err = stream.Send(request)
		}
		return err
	})
	return nil
}

// list has a pack listed.
func (f *packFlood) list(ctx context.Context, request *api.PackStreamRequest) error {
	stream, err := f.nodes[0].openPacks(ctx)
	if err == nil {
		err = stream.Send(request)
	}
	for res := new(api.PackStreamResponse); err == nil && len(res.Listed) == 0; {
		res, err = stream.Receive()
	}
	return err
}

func playBlockade(ctx context.Context, s *Scene) error {
	f, err := newPackFlood(s)
	if err != nil {
		return err
	}
	// With what an acceptor adds for its bookkeeping, these packs fill its room to the last byte.
	const size = 60 << 10
	p := f.sample(1, size)
	p = f.sample(1, 2*size-len(p.Body)-len(p.Summary))
	var everyone [][]byte
	for _, founder := range s.Operator.Genesis().Founders {
		everyone = append(everyone, founder.Enrolment.Key[:])
	}
	f.pour(ctx, 1, func() *api.PackStreamRequest {
		request := f.again(p, longestLife)
		request.Except = everyone
		return request
	})
	// The replica passes a stream on to one acceptor, and to the next when that has got nothing listed for 2.5 s.
	if err := f.watch(ctx, 4*floodFor); err != nil {
		return err
	}
	profile, err := s.Profile("hospital-06")
	if err != nil {
		return err
	}
	pharmacy, err := enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate})
	if err != nil {
		return err
	}
	replica, err := s.rawAPI("n6", pharmacy.ClientTLS(), nil)
	if err != nil {
		return err
	}
	if _, err := replica.Append(ctx, &api.AppendRequest{Writer: "w", Sequence: 1, Payload: []byte("an order")}); err != nil {
		s.Harm("the replica's own hospital cannot append: %v", err)
	}
	return nil
}
