package sim

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer/route"
	"example.com/kestrel/ledger"
)

const (
	maxInFlight   = 8
	oneEntryBytes = 60

	writerTick = route.StallAfter / 3
	// A writer that has had no answer for crashAfter may crash, unless the world is steady.
	crashAfter = 200 * time.Millisecond
)

// These are keys of World.Counts.
const (
	bytesSent      = "bytes of bodies sent" // by writers, and by the acceptors that forward
	bytesCommitted = "bytes of entries committed"
	probesSent     = "probe"
)

// A writer stands in for package packer, around the production router: it signs packs, and sends them as the router says.
// Once it hears what became of a pack, it learns from the checker how far it has got, in place of a proof.
//
// After a crash, a new life gives the unanswered sequence numbers to other bytes.
type writer struct {
	w           *World
	id          string
	key         ed25519.PrivateKey
	header      ledger.PackHeader // of its last pack
	sent, acked uint64
	movedAt     time.Duration
	life        int
	link        ledger.WriterLink // of the acknowledged entries
	last        ledger.Hash       // the leaf of the last of those
	stopped     bool

	router  *route.Router
	streams []*stream
	flights []*flight
	listed  uint64 // the highest number of a pack that it knows to be listed
	cuts    map[*Machine]cut
	gateway *Machine // if set, the only machine that it talks to, until it has had no answer for crashAfter
}

// A flight is a pack on its way.
type flight struct {
	*ledger.Pack
	first, last uint64 // sequence numbers
	expiredBy   []*Machine
}

func (w *World) newWriter() *writer {
	wr := &writer{w: w, id: fmt.Sprintf("w%d", len(w.writers)), key: w.newKey(), router: route.New(route.Uplink{OneCopy: w.OneCopy}), cuts: map[*Machine]cut{}}
	wr.header.Signer = ledger.Enrolment{Role: ledger.RoleWriter, Name: "ward", Hospital: "mercy", Key: ledger.KeyOf(wr.key)}.Sign(w.root)
	w.writers = append(w.writers, wr)
	wr.tick()
	return wr
}

func (wr *writer) String() string {
	text := fmt.Sprintf("%s: %d of %d answered, %d packs on their way, streams to", wr.id, wr.acked, wr.sent, len(wr.flights))
	for _, s := range wr.streams {
		text += " " + s.m.Name
	}
	return text
}

// route returns the router, which has been told the time.
func (wr *writer) route() *route.Router {
	wr.router.SetTime(wr.w.now + 1)
	return wr.router
}

func (wr *writer) append(n uint64) {
	if wr.sent == wr.acked {
		wr.movedAt = wr.w.now
	}
	wr.sent += n
	wr.dial()
	wr.submit(wr.sent - n + 1)
}

func (wr *writer) tick() {
	w := wr.w
	if wr.stopped {
		return
	}
	w.after(writerTick, wr.tick)
	if wr.acked < wr.sent && w.now >= wr.movedAt+crashAfter {
		wr.movedAt = w.now
		wr.gateway = nil
		if !w.steady && w.chance(0.5) {
			wr.crash()
		}
	}
	wr.dial()
	for _, s := range wr.streams {
		s.watch()
	}
	wr.route().Tick()
	wr.reviewExpired()
}

// stop ends the writer for good.
func (wr *writer) stop() {
	wr.hangUp()
	wr.acked = wr.sent
	wr.stopped = true
}

func (wr *writer) hangUp() {
	for _, s := range wr.streams {
		s.closed = true
	}
	wr.streams = nil
	wr.flights = nil
	wr.router = route.New(route.Uplink{OneCopy: wr.w.OneCopy})
}

func (wr *writer) crash() {
	wr.w.Counts["writer's crash"]++
	wr.hangUp()
	wr.header.Run++
	wr.header.Number = 0
	wr.listed = 0
	if !wr.w.forked {
		wr.life++
	}
	wr.dial()
	wr.submit(wr.acked + 1)
}

// dial keeps a stream to each machine that the log wants as an acceptor, or that still has a seat.
func (wr *writer) dial() {
	w := wr.w
	wanted := func(m *Machine) bool {
		if wr.gateway != nil {
			return m == wr.gateway
		}
		member := w.membership.Member(m.Key())
		_, seated := w.charter.Acceptors.SeatOf(m.Key())
		return seated || member != nil && member.HasRole()
	}
	for _, m := range w.machines {
		at := slices.IndexFunc(wr.streams, func(s *stream) bool { return s.m == m })
		switch {
		case at < 0 && wanted(m):
			wr.open(m)
		case at >= 0 && !wanted(m):
			wr.streams[at].close()
		}
	}
}

func (wr *writer) entry(sequence uint64) []byte {
	payload := fmt.Appendf(nil, "%s %d", wr.w.payload, wr.life)
	return ledger.Marshal(&ledger.Entry{Origin: "mercy", System: "ward", Writer: wr.id, Sequence: sequence, Payload: payload})
}

// submit signs a pack of the entries from first on, and gives it to the router.
func (wr *writer) submit(first uint64) {
	w := wr.w
	var entries [][]byte
	var links []ledger.WriterLink
	link := wr.link
	previous := wr.last
	for sequence := wr.acked + 1; sequence <= wr.sent; sequence++ {
		entry := wr.entry(sequence)
		if sequence >= first {
			entries = append(entries, entry)
			links = append(links, link)
		}
		leaf := ledger.LeafHash(entry)
		w.sentAfter[leaf] = previous
		previous = leaf
		link = link.Add(leaf)
	}
	if w.Bug == SendNoLinks || w.forked { // after a fork, no one link suits every node
		clear(links)
	}
	if len(entries) == 0 {
		return
	}
	wr.header.Number, wr.header.Last = wr.header.Number+1, ledger.Height(len(w.log))+ledger.PackWindow/2
	p, tree, err := pack.MakeLinked(w.lineage.ID(), wr.key, wr.header, entries, links, nil)
	if err != nil {
		panic(err)
	}
	w.made[p.ID()] = madePack{entries, tree}
	wr.flights = append(wr.flights, &flight{Pack: p, first: first, last: wr.sent})
	wr.route().Add(p)
}

func (wr *writer) flightOf(id ledger.Hash) *flight {
	for _, f := range wr.flights {
		if f.ID() == id {
			return f
		}
	}
	return nil
}

func (wr *writer) onListed(id ledger.Hash, heard []ledger.Key) {
	f := wr.flightOf(id)
	if f == nil {
		return
	}
	wr.listed = max(wr.listed, f.Number)
	wr.route().Listed(f.Pack, heard)
	wr.catchUp()
	wr.land(f)
	wr.reviewExpired()
}

func (wr *writer) onExpired(id ledger.Hash, by *Machine) {
	f := wr.flightOf(id)
	if f != nil && !slices.Contains(f.expiredBy, by) {
		f.expiredBy = append(f.expiredBy, by)
	}
	wr.reviewExpired()
}

// reviewExpired has the packer's rule: one acceptor's bare word is not taken while there are others.
func (wr *writer) reviewExpired() {
	for _, f := range slices.Clone(wr.flights) {
		overtaken := f.Number < wr.listed || f.Last <= ledger.Height(len(wr.w.log))
		if len(f.expiredBy) > 1 || len(f.expiredBy) == 1 && (overtaken || wr.reachesOnly(f.expiredBy[0])) {
			wr.w.Counts["expired"]++
			wr.route().Expire(f.Pack)
			wr.land(f)
		}
	}
}

func (wr *writer) reachesOnly(m *Machine) bool {
	return len(wr.streams) == 1 || slices.ContainsFunc(wr.streams, func(s *stream) bool { return s.m == m && wr.router.Alone(s.link) })
}

// land ends a flight, and signs the unanswered entries again unless the first of them is still on its way.
func (wr *writer) land(f *flight) {
	wr.flights = slices.DeleteFunc(wr.flights, func(other *flight) bool { return other == f })
	next := wr.acked + 1
	if !slices.ContainsFunc(wr.flights, func(f *flight) bool { return f.first <= next && next <= f.last }) {
		wr.submit(next)
	}
}

// catchUp acknowledges the writer's entries that the log holds.
func (wr *writer) catchUp() {
	w := wr.w
	if w.next[wr.id] <= wr.acked {
		return
	}
	tail := w.tails[wr.id]
	wr.acked = w.next[wr.id]
	wr.movedAt = w.now
	if tail.leaf != ledger.LeafHash(wr.entry(wr.acked)) && !w.forked { // an earlier life has won, so this one's entries can never land
		wr.life++
	}
	wr.link = tail.link
	wr.last = tail.leaf
}
