package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/ledger"
)

// imagesRunFor is longer than a node waits for any store, and than the elections that follow.
const imagesRunFor = 9 * time.Second

// An Image is every machine's whole disk at one moment. A process that starts from it cannot tell.
type Image struct {
	disks map[*Machine][]chain.Write
	packs map[*Machine]map[ledger.Hash]int
}

// TakeImage leaves the machines running.
func (w *World) TakeImage() Image {
	image := Image{map[*Machine][]chain.Write{}, map[*Machine]map[ledger.Hash]int{}}
	for _, m := range w.machines {
		image.disks[m], image.packs[m] = slices.Clone(m.disk.durable), maps.Clone(m.packs)
	}
	return image
}

// StartImage switches every machine off, and starts those of the image from it. It ends the world's own checks, since most disks are now old.
func (w *World) StartImage(image Image) {
	w.forked = true
	for _, m := range w.machines {
		m.PowerOff()
		if writes, imaged := image.disks[m]; imaged {
			m.disk, m.packs, m.destroyed = newDisk(slices.Clone(writes)), maps.Clone(image.packs[m]), false
			m.Start()
		}
	}
}

// Seated returns a running machine whose process has been given an acceptor's seat, or nil.
func (w *World) Seated() *Machine {
	for _, m := range w.machines {
		if status := m.Status(); status != nil && status.Charter.Acceptors.Has(status.Seat) {
			return m
		}
	}
	return nil
}

// ExploreImages is a storm of [Explore] in a log with two stores, which come and go too. Members are then replaced, and at the moment
// of a release an earlier image of every disk is started, beside stores that are away or wiped. The images must open no round.
func ExploreImages(o Options) (counts map[string]int, err error) {
	o.Stores = 2
	e := newExplorer(o)
	image, founding := e.TakeImage(), e.chance(0.25)
	e.keepWriting(e.newWriter())
	if !e.Await(healWithin, func() bool { return e.Healthy() && e.witnessed() }) {
		e.fail("no progress: the stores never came to witness the first round\n%s", e.describe())
	}
	if e.Run(time.Second); !founding { // until every disk has the stores' markers
		image = e.TakeImage()
		e.after(e.upTo(2*stormLasts), func() {
			if e.writing && len(e.lost) == 0 { // a disk that was lost may be from before the stores
				image = e.TakeImage()
			}
		})
	}
	for range e.rng.IntN(4) {
		e.after(e.upTo(stormLasts/2), func() { e.outage(e.stores[e.rng.IntN(2)], e.upTo(stormLasts/2)) })
	}
	e.storm()
	e.calm()

	slow := e.rng.IntN(2)
	leaver := e.pick(e.Members())
	e.outage(e.stores[slow], e.upTo(3*time.Second))
	e.Replace(leaver)
	if !e.Await(healWithin, func() bool { return e.Released(leaver) }) {
		e.fail("no progress: %s is not released\n%s", leaver.Name, e.describe())
	}
	if err := e.Err(); err != nil {
		return e.Counts, err
	}
	e.harmStores(e.stores[slow], e.stores[1-slow], founding)
	e.StartImage(image)
	if e.Await(imagesRunFor, func() bool { return e.Seated() != nil }) {
		return e.Counts, fmt.Errorf("fork: the images have opened round %v, after the log had released %s", e.Seated().Status().Charter.Round, leaver.Name)
	}
	return e.Counts, nil
}

// witnessed reports whether the log lists its stores, and each has the present round.
func (w *World) witnessed() bool {
	return len(w.membership.Stores) > 0 && len(w.membership.StoresHoldingReleases(w.charter)) == 0
}

func (e *explorer) outage(s *Store, lasts time.Duration) {
	e.Counts["outage"]++
	s.Away = true
	e.after(lasts, func() { s.Away = s.Away && e.forked })
}

// harmStores does the worst that the promise allows. To a first start, an empty store looks like a new one, so there one must be whole.
func (e *explorer) harmStores(slow, quick *Store, founding bool) {
	slow.Away = false
	switch k := e.rng.IntN(6); {
	case k < 2:
		e.Counts["one store away"]++
		quick.Away = true
	case k == 2:
		e.Counts["every store away"]++
		slow.Away, quick.Away = true, true
	case k == 3 || founding:
		e.Counts["one store wiped"]++
		quick.Wipe(e.chance(0.5))
	default:
		e.Counts["one store wiped and one away"]++
		quick.Wipe(k == 4)
		slow.Away = true
		if k == 5 { // another cluster of this genesis has begun it afresh, and got as far as the image
			quick.marker, quick.rounds = ledger.Hash{1}, slow.rounds[:1]
		}
	}
}
