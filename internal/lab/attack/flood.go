package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// The flooding key is a kiosk of the hospital that has n4.
const floodHospital = "hospital-04"

// lowLimits are ones that an attacker can exceed even on a busy machine.
var lowLimits = dev.Options{Configure: func(_ string, f *config.File) error {
	f.Limits.AppendBytes = 8 << 20
	f.Limits.Calls = 100
	f.Limits.Packs = 400
	return nil
}}

var withoutRates = []plant.Edit{{File: "internal/server/rates.go", Old: "if m.ChargeFraction(id.Key, cost) == 0 {", New: "if true {"}}

func init() {
	register(Attack{
		Name:       "call-flood",
		Story:      "a reader asks every acceptor for fresh heads as fast as it can, until it is shut out with no quorum, and then revoked",
		Cluster:    lowLimits,
		Play:       playCallFlood,
		WithoutFix: withoutRates,
	})
	register(Attack{
		Name:    "append-flood",
		Story:   "a writer calls Append at every acceptor as fast as it can, though only its own hospital's will sign for it",
		Cluster: lowLimits,
		Play:    playAppendFlood,
		WithoutFix: []plant.Edit{
			{File: "internal/server/guard.go", Old: "appends && c.caller.Hospital == s.credentials.Hospital", New: "appends"},
		},
	})
	register(Attack{
		Name:  "hoard",
		Story: "a reader opens all the reads that it may at every acceptor, and takes nothing from them",
		Play:  playHoard,
		WithoutFix: []plant.Edit{
			{File: "internal/server/readqueue.go", Old: "if !own.try(1) {", New: "if true {"},
		},
	})
}

// A flooder is a client's key, with a connection to each node.
type flooder struct {
	*enrol.Credentials
	scene *Scene
	names []string
	nodes []*rawNode
	rates budget.Rates // that the nodes allow it
}

func newFlooder(s *Scene) (*flooder, error) {
	path, err := s.SystemProfileFor(floodHospital, "kiosk")
	if err != nil {
		return nil, err
	}
	profile, err := client.LoadProfile(path)
	if err != nil {
		return nil, err
	}
	f := &flooder{scene: s}
	if f.Credentials, err = enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate}); err != nil {
		return nil, err
	}
	nodes, err := s.Nodes()
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		raw, err := s.rawAPI(node.Name, f.ClientTLS(), nil)
		if err != nil {
			return nil, err
		}
		f.names, f.nodes = append(f.names, node.Name), append(f.nodes, raw)
	}
	c, err := config.Load(nodes[0].Config)
	if err != nil {
		return nil, err
	}
	f.rates = budget.Rates{AppendBytes: cmp.Or(c.Rates.AppendBytes, budget.DefaultRates.AppendBytes), Calls: cmp.Or(c.Rates.Calls, budget.DefaultRates.Calls)}
	return f, nil
}

// storm has so many workers at each node repeat a call, until the scene ends.
func (f *flooder) storm(ctx context.Context, workers int, call func(context.Context, *rawNode) error) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, node := range f.nodes {
		_, _ = node.Members(ctx, &api.MembersRequest{Brief: true}) // so that the workers share a connection
		for range workers {
			running.Go(func() {
				for ctx.Err() == nil {
					if call(ctx, node) != nil {
						time.Sleep(10 * time.Millisecond)
					}
				}
			})
		}
	}
	f.scene.Cleanup(func() { cancel(); running.Wait() })
}

// checkRate waits for floodFor, and notes harm if a count has grown much faster than the nodes together allow.
func (f *flooder) checkRate(what string, count *atomic.Int64, perNode int) (heldBack bool) {
	before, began := count.Load(), time.Now()
	time.Sleep(floodFor)
	got, allowed := float64(count.Load()-before)/time.Since(began).Seconds(), float64(perNode*len(f.nodes))
	if f.scene.Say("the nodes took %.0f %s a second from it, and allow %.0f", got, what, allowed); got > 2*allowed {
		f.scene.Harm("one key had %.0f %s a second, and the limits add up to %.0f", got, what, allowed)
	}
	return got > allowed*0.9 && got <= 2*allowed
}

func (f *flooder) checkNamed(ctx context.Context) { f.scene.checkNamed(ctx, f.Key) }

// checkNamed requires that the status, and some node's log, give the key.
func (s *Scene) checkNamed(ctx context.Context, noisy ledger.Key) {
	key := fmt.Sprintf("%x", noisy[:])
	var said string
	if !eventually(ctx, func() bool {
		status, err := s.Operator.Status(ctx)
		if err != nil {
			return false
		}
		i := slices.IndexFunc(status.Problems, func(p string) bool { return strings.Contains(p, key) })
		if i >= 0 {
			said = status.Problems[i]
		}
		return i >= 0
	}) {
		s.Harm("the status does not name the key")
		return
	}
	s.Say("the status says: %s", said)
	name, _, _ := strings.Cut(said, ":")
	node, _ := s.Node(name) // then there is no log to read
	if log, err := os.ReadFile(node.LogFile); err != nil || !strings.Contains(string(log), key) {
		s.Harm("the log of %s does not name the key", name)
	}
}

// eventually reports whether done comes true within HarmTimeout.
func eventually(ctx context.Context, done func() bool) bool {
	for began := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > HarmTimeout || ctx.Err() != nil {
			return false
		}
	}
	return true
}

func playCallFlood(ctx context.Context, s *Scene) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	var served atomic.Int64
	f.storm(ctx, 64, func(ctx context.Context, node *rawNode) error {
		_, err := node.Head(ctx, &api.HeadRequest{Fresh: true})
		if err == nil {
			served.Add(1)
		}
		return err
	})
	if f.checkRate("calls", &served, f.rates.Calls) {
		f.checkNamed(ctx)
	}
	s.EndLoad()
	return f.expel(ctx)
}

func playAppendFlood(ctx context.Context, s *Scene) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	var writers, refused atomic.Int64
	f.storm(ctx, 256, func(ctx context.Context, node *rawNode) error {
		_, err := node.Append(ctx, &api.AppendRequest{Writer: fmt.Sprint(writers.Add(1)), Sequence: 1, Payload: []byte{1}})
		if err != nil {
			refused.Add(1)
		}
		return nil
	})
	refusing := len(f.nodes) - 1
	if f.checkRate("refused appends", &refused, f.rates.Calls*refusing/len(f.nodes)) {
		f.checkNamed(ctx)
	}
	s.EndLoad()
	return nil
}

// expel has the operator of the key's hospital shut the key out while a majority is frozen, and revoke it while it floods the rest.
func (f *flooder) expel(ctx context.Context) error {
	s := f.scene
	path, err := s.OperatorFor(floodHospital)
	if err != nil {
		return err
	}
	profile, err := client.LoadProfile(path)
	if err != nil {
		return err
	}
	operator, err := client.Dial(ctx, profile, client.Options{})
	if err != nil {
		return err
	}
	defer operator.Close()
	refuses := func(node int, why string) bool {
		_, err := f.nodes[node].Members(ctx, &api.MembersRequest{Brief: true})
		return err != nil && strings.Contains(err.Error(), why)
	}
	const frozenFor, orderTime = 3 * time.Second, 2 * time.Second
	if err := s.Pause(frozenFor, f.names[2:]...); err != nil {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, orderTime)
	defer cancel()
	if took, err := operator.ShutOut(brief, f.Key, time.Hour); err != nil || !refuses(0, "shut") || !refuses(1, "shut") {
		s.Harm("with no quorum, the key is not shut out of n1 and n2: %+v, %v", took, err)
	} else {
		s.Say("with three of five frozen, it is shut out of %v", slices.Concat(took.Own, took.Others))
	}
	patient, cancel := context.WithTimeout(ctx, frozenFor+HarmTimeout)
	defer cancel()
	if _, err := operator.Revoke(patient, f.Key); err != nil || !eventually(ctx, func() bool { return refuses(4, "revoked") }) {
		s.Harm("the key cannot be revoked while it floods: %v", err)
	}
	return nil
}

// hoardedReads is all that one key may have open at a node.
const hoardedReads = 512

func playHoard(ctx context.Context, s *Scene) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	var opened atomic.Int64
	f.storm(ctx, hoardedReads, func(ctx context.Context, node *rawNode) error {
		stream, err := node.Read(ctx, &api.ReadRequest{Follow: true, Last: 1, Key: "nobody"})
		if err != nil {
			return err
		}
		defer stream.Close()
		if !stream.Receive() {
			return errors.Join(errors.New("refused"), stream.Err())
		}
		opened.Add(1)
		<-ctx.Done()
		return nil
	})
	time.Sleep(floodFor)
	s.Say("it has opened %d reads at %d nodes", opened.Load(), len(f.nodes))
	profile, err := s.Profile(v.forgery.Origin)
	if err != nil {
		return err
	}
	honest, err := enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate})
	if err != nil {
		return err
	}
	for _, name := range f.names {
		node, err := s.rawAPI(name, honest.ClientTLS(), nil)
		if err != nil {
			return err
		}
		began := time.Now()
		if _, err := node.ReadPage(ctx, &api.ReadRequest{From: uint64(v.order.Position), Limit: 1, Fresh: true}); err != nil {
			s.Harm("another hospital cannot read at %s: %v", name, err)
		}
		s.Say("another hospital's read at %s took %v", name, time.Since(began).Round(time.Millisecond))
	}
	f.checkNamed(ctx)
	return nil
}

// kioskEntry encodes an entry of the flooder's.
func (f *flooder) kioskEntry(writer string, sequence int, payload []byte) []byte {
	return ledger.Marshal(&ledger.Entry{Origin: f.Hospital, System: f.Name, Writer: writer, Sequence: uint64(sequence), Payload: payload})
}
