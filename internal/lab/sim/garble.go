package sim

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// maxParts bounds the values of one type that a garbler keeps.
const maxParts = 64

// A garbler makes arbitrary messages that are still well formed. It takes a real message, and
// swaps parts of it for parts of the same type from other messages, or for extreme values. It
// works by reflection, so it covers every message and field, including those added later.
type garbler struct {
	rng      *rand.Rand
	messages map[reflect.Type][][]byte // recent frames of each type
	types    []reflect.Type
	parts    map[reflect.Type][]reflect.Value
}

func newGarbler(rng *rand.Rand) *garbler {
	return &garbler{rng: rng, messages: map[reflect.Type][][]byte{}, parts: map[reflect.Type][]reflect.Value{}}
}

// keepSome adds an item, at the cost of a random one if there are too many.
func keepSome[T any](rng *rand.Rand, items []T, item T) []T {
	if len(items) < maxParts {
		return append(items, item)
	}
	items[rng.IntN(len(items))] = item
	return items
}

func (g *garbler) learn(m paxos.Message) {
	t := reflect.TypeOf(m)
	if g.messages[t] == nil {
		g.types = append(g.types, t)
	}
	g.messages[t] = keepSome(g.rng, g.messages[t], paxos.Encode(m))
	parts := valuesIn(clone(m))
	for range 8 {
		part := parts[g.rng.IntN(len(parts))]
		g.parts[part.Type()] = keepSome(g.rng, g.parts[part.Type()], part)
	}
}

// recall returns a copy of some message that it has learnt, with every type as likely as any other.
func (g *garbler) recall() paxos.Message {
	frames := g.messages[g.types[g.rng.IntN(len(g.types))]]
	m, _ := paxos.Decode(slices.Clone(frames[g.rng.IntN(len(frames))]))
	return m
}

// garble changes a few parts of m, which must be the caller's own copy. The result may share memory with the garbler.
func (g *garbler) garble(m paxos.Message) {
	parts := valuesIn(m)
	for range 1 + g.rng.IntN(3) {
		part := parts[g.rng.IntN(len(parts))]
		switch others, k := g.parts[part.Type()], g.rng.IntN(4); {
		case k == 0:
			part.SetZero()
		case k == 1 && len(others) > 0:
			part.Set(others[g.rng.IntN(len(others))])
		case part.Kind() == reflect.Bool:
			part.SetBool(!part.Bool())
		case part.CanUint():
			n := part.Uint()
			part.SetUint([]uint64{n + 1, n - 1, n + 1<<16, n + 1<<32, math.MaxInt64, math.MaxUint64 - 1, math.MaxUint64}[g.rng.IntN(7)])
		case part.CanInt():
			part.SetInt([]int64{-1, 1, math.MaxInt64, math.MinInt64}[g.rng.IntN(4)])
		case part.Kind() == reflect.Slice && part.Len() > 0:
			at := g.rng.IntN(part.Len())
			part.Set(reflect.AppendSlice(part.Slice3(0, at+k%2, at+k%2), part.Slice(at+1-k%2, part.Len()))) // drops or repeats one
		case part.Kind() == reflect.Array && part.Index(0).CanUint():
			part.Index(0).SetUint(part.Index(0).Uint() + 1)
		}
	}
}

// valuesIn lists a message and all that is in it, but for single bytes.
func valuesIn(m paxos.Message) (parts []reflect.Value) {
	var walk func(reflect.Value)
	walk = func(v reflect.Value) {
		if !v.CanSet() {
			return
		}
		if shared, ok := reflect.TypeAssert[*pack.Summary](v); ok && shared != nil { // every node of the process has that one
			v.Set(reflect.ValueOf(&pack.Summary{Systems: slices.Clone(shared.Systems), Runs: slices.Clone(shared.Runs), Keys: slices.Clone(shared.Keys)}))
		}
		parts = append(parts, v)
		switch v.Kind() {
		case reflect.Pointer:
			walk(v.Elem())
		case reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case reflect.Slice:
			for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
				walk(v.Index(i))
			}
		}
	}
	walk(reflect.ValueOf(m).Elem())
	return parts
}

// clone returns the message as its receiver would have it, or nil if it is too garbled to cross the wire.
func clone(m paxos.Message) (copied paxos.Message) {
	defer func() { _ = recover() }() // an encoder may assume what its own node would never send
	copied, _ = paxos.Decode(paxos.Encode(m))
	return copied
}

// reseal makes each block's header fit its garbled contents, so that they get as far as the replicated state.
func reseal(m paxos.Message) {
	defer func() { _ = recover() }() // as in clone
	for _, part := range valuesIn(m) {
		if b, ok := part.Addr().Interface().(*state.Block); ok && b.Block != nil {
			root := ledger.NewPackTree(b.Packs).Root()
			b.Records = ledger.Marshal(&b.Controls)
			b.Root, b.Count, b.Control, b.Nonces = root.Hash, root.Count, sha256.Sum256(b.Records), b.BarrierTree().Root()
		}
	}
}

// signAgain has the liar sign all that the message says it has signed.
func signAgain(m paxos.Message, liar *Machine) {
	log := liar.w.lineage.ID()
	if vote, ok := m.(*paxos.Vote); ok && vote.Vote.By.Node == liar.Key() {
		vote.Vote.Signature = statementIn(vote).Sign(log, liar.key).Signature
	}
	for _, part := range valuesIn(m) {
		switch signed := part.Addr().Interface().(type) {
		case *ledger.Statement:
			if signed.By.Node == liar.Key() {
				*signed = signed.Sign(log, liar.key)
			}
		case *ledger.Proposal:
			if signed.Round.Leader.Node == liar.Key() {
				signed.Signature = signed.Statement().Sign(log, liar.key).Signature
			}
		}
	}
}
