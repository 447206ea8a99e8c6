package archiver

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The leader has one archiver seal each whole tile below KeepFrom, and two of other hospitals read that back.
// They all tell every acceptor, which witnesses that the tile is sealed once it has those three words.

const (
	// windowTiles is how many tiles are sealed at once, so that a long log of protocol version 6 is shared among the archivers.
	windowTiles = 8
	// maxObjectsOfNode bounds the objects of one tile that a node can make an acceptor remember. Only gaps make more than one.
	maxObjectsOfNode = 64
	// sealTurn is the first turn of a sealer. It may have to fetch hundreds of segments' evidence, and each round of the rota adds as much.
	sealTurn = 3 * blindTurn
)

// sealWindow returns the whole tiles that are next to be sealed.
func sealWindow(status *paxos.Status) disk.Range {
	from := status.Membership.Custody.EvidenceFrom
	return disk.Range{Low: from, High: archive.TileOf(min(from+windowTiles*archive.TileBlocks, status.Membership.KeepFrom)).Low - 1}
}

// A tile is what an acceptor has heard of the sealing of one.
type tile struct {
	objects map[archive.Name]*sealed

	// These are the leader's.
	turns    int // how many sealers' turns have ended
	since    time.Time
	holder   ledger.Key
	asked    disk.Range // of the holder
	finished bool       // the holder has sealed all that it can
	askedAt  time.Time
}

// A sealed is one object, and what each node has said of it.
type sealed struct {
	heardAt time.Time
	words   map[ledger.Key]word
}

func (k *Keeper) tileAt(h ledger.Height) *tile {
	heights := archive.TileOf(h)
	if k.tiles[heights] == nil {
		k.tiles[heights] = &tile{objects: map[archive.Name]*sealed{}}
	}
	return k.tiles[heights]
}

func (k *Keeper) hearSeal(status *paxos.Status, from ledger.Key, w *word, now time.Time) {
	blocks := w.Finding.Blocks
	if !sealWindow(status).Has(blocks.Low) || !archive.TileOf(blocks.Low).Has(blocks.High) {
		return
	}
	t := k.tileAt(blocks.Low)
	if w.Object.Range != blocks {
		t.finished = t.finished || from == t.holder && blocks == t.asked
		return
	}
	spoken := 0
	for _, o := range t.objects {
		if _, ok := o.words[from]; ok {
			spoken++
		}
	}
	if t.objects[w.Object] == nil && spoken < maxObjectsOfNode {
		t.objects[w.Object] = &sealed{heardAt: now, words: map[ledger.Key]word{}}
		t.askedAt = time.Time{}
	}
	if o := t.objects[w.Object]; o != nil {
		o.words[from] = *w
	}
}

// confirmed reports whether three hospitals agree on an object's last header, of which two did not store it, and this node has no other.
// A liar may store an object and claim only to have read it, so two words are not enough.
func (k *Keeper) confirmed(name archive.Name, o *sealed) bool {
	for _, one := range o.words {
		all, writers := map[string]bool{}, map[string]bool{}
		for node, w := range o.words {
			if hospital, ok := k.archivers.hospitals[node]; ok && w.Last == one.Last && w.Last != (ledger.Hash{}) {
				all[hospital] = true
				if w.Wrote {
					writers[hospital] = true
				}
			}
		}
		if len(all)-max(1, len(writers)) >= enoughHospitals-1 {
			own, err := k.config.Proposal(name.High)
			return err != nil || own.Hash() == one.Last
		}
	}
	return false
}

// overseeTiles returns the runs from EvidenceFrom that this node takes to be sealed, the longest first.
func (k *Keeper) overseeTiles(status *paxos.Status, now time.Time) (found state.Findings) {
	window := sealWindow(status)
	maps.DeleteFunc(k.tiles, func(heights disk.Range, _ *tile) bool { return !window.Has(heights.High) })
	var stuck error
	defer func() { k.report(unsealed, stuck) }()
	if !k.guarded() || !k.archivers.enough {
		return nil
	}
	unbroken := true
	for h := window.Low; window.Has(h); h = archive.TileOf(h).High + 1 {
		heights, t := archive.TileOf(h).Overlap(window), k.tileAt(h)
		holes := disk.Ranges{heights}
		for name, o := range t.objects {
			if k.confirmed(name, o) {
				holes = holes.Without(name.Range)
			}
		}
		settled := len(without(holes, k.lost(status))) == 0 && !slices.ContainsFunc(holes, k.config.Proven().Overlaps)
		if status.Leads() {
			allAsked := k.assignTile(status, t, heights, holes, now)
			settled = settled && (len(holes) == 0 || allAsked)
			if allAsked && !settled && stuck == nil {
				stuck = fmt.Errorf("no node can seal the headers of %v, so members keep all from there: see that the store lets them write headers/", holes[0])
			}
		}
		unbroken = unbroken && settled
		if unbroken {
			found = slices.Insert(found, 0, state.Finding{Fact: state.Sealed, Blocks: disk.Range{Low: window.Low, High: heights.High}})
		}
	}
	return found
}

// assignTile asks the archivers in turn to seal what is missing of a tile, and others to read that back. It reports whether all have had a turn.
func (k *Keeper) assignTile(status *paxos.Status, t *tile, heights disk.Range, holes disk.Ranges, now time.Time) (allAsked bool) {
	number := uint64(heights.High / archive.TileBlocks)
	rota := k.archivers.order(number)
	for _, node := range k.archivers.acceptors { // a leaver may be the last to have a gap's headers
		if !slices.Contains(rota, node) {
			rota = append(rota, node)
		}
	}
	if len(holes) > 0 && (t.since.IsZero() || k.turnIsOver(t, len(rota), now)) {
		if !t.since.IsZero() {
			t.turns++
		}
		t.since, t.holder, t.finished, t.askedAt = now, rota[t.turns%len(rota)], false, time.Time{}
		t.asked = disk.Range{Low: holes[0].Low, High: holes[len(holes)-1].High}
	}
	if now.Sub(t.askedAt) >= tellEvery { // those who have answered do so again, for an acceptor that missed it
		t.askedAt = now
		if len(holes) > 0 {
			k.ask(status, t.holder, word{Finding: state.Finding{Fact: state.Sealed, Blocks: t.asked}}, now)
		}
		for name, o := range t.objects {
			for _, node := range k.readersOf(o, number, now) {
				k.ask(status, node, word{Finding: state.Finding{Fact: state.Sealed, Blocks: name.Range}, Object: name}, now)
			}
		}
	}
	return t.turns >= len(rota)
}

// turnIsOver reports whether a tile's holes need another sealer. Once all have failed, there is no hurry.
func (k *Keeper) turnIsOver(t *tile, sealers int, now time.Time) bool {
	pending := false
	for name, o := range t.objects {
		refusals := 0
		for _, w := range o.words {
			if w.Last == (ledger.Hash{}) {
				refusals++
			}
		}
		pending = pending || o.words[t.holder].Wrote && refusals < maxSlowCheckers && !k.confirmed(name, o)
	}
	held, rounds := now.Sub(t.since), time.Duration(t.turns/sealers)
	spent := !pending && t.finished || k.silent(t.holder, now)
	return spent && held >= min(rounds*choreEvery, sealTurn) || held > min((1+rounds)*sealTurn, taskTimeout)
}

// readersOf returns whom to ask about an object: those who vouch for it, and enough of other hospitals to make three. One more joins in after each turn.
func (k *Keeper) readersOf(o *sealed, number uint64, now time.Time) (nodes []ledger.Key) {
	hospitals := map[string]bool{}
	writers := 0
	for node, w := range o.words {
		if hospital, ok := k.archivers.hospitals[node]; ok && w.Last != (ledger.Hash{}) && !k.silent(node, now) {
			hospitals[hospital] = true
			nodes = append(nodes, node)
			if w.Wrote {
				writers++
			}
		}
	}
	wanted := enoughHospitals + max(0, writers-1) + int(now.Sub(o.heardAt)/blindTurn)
	for _, node := range k.archivers.order(number + 1) {
		w, spoke := o.words[node]
		switch hospital := k.archivers.hospitals[node]; {
		case len(hospitals) >= wanted || hospitals[hospital] || k.silent(node, now):
		case spoke && w.Last == (ledger.Hash{}): // its failure may pass
			nodes = append(nodes, node)
		default:
			hospitals[hospital] = true
			nodes = append(nodes, node)
		}
	}
	return nodes
}
