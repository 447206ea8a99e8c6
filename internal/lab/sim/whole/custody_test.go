package whole

import (
	"context"
	"io"
	"log"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// custody is the promise that no node lets go of an entry or a header before the archive has been shown to hold it.
const custody promise = "custody"

const (
	// mostSent is what the archive may send out for each byte that it is given: to the checker, to one reader for all the replicas,
	// to the scrub, and to each acceptor.
	mostSent = 1.5 + acceptors
	// mostKept is what a disk may hold with keepLittle: the retention, the slack of its files, and what waits for the archive and for a check.
	mostKept = 48 * mb
)

func init() {
	maps.Copy(stories, map[string]story{
		"full-retentions":    {long: true, layout: layout{shares: fourHospitals, link: 2 * linkRate, adjust: keepLittle}, trouble: fillRetentions},
		"sixteen-retentions": {long: true, layout: layout{shares: slices.Repeat([]int{1}, 16), link: 2 * linkRate, adjust: keepLittle}, trouble: fillRetentions},
		"rot-before-a-drop":  inVault(nil, (*vault).rotBeforeADrop),
		"rot-after-a-check":  inVault(oneKeepsMore, (*vault).rotAfterACheck),
		"lasting-damage":     inVault(nil, (*vault).lastingDamage),
		"lasting-refusal":    inVault(nil, (*vault).lastingRefusal),
		"sealing":            inVault(func(v *vault) { v.guarded = true }, (*vault).sealATile),
	})
	const archiver = "archive/archiver/"
	maps.Copy(bugs, map[string]bug{
		"each-node-reads-back": {
			change: change{archiver + "drop.go", "case k.sharesChecks(status):", "case !PLANTED && k.sharesChecks(status):"},
			story:  "full-retentions", breaks: archived,
		},
		"each-acceptor-has-its-own-rota": {
			change: change{archiver + "recheck.go", "holder := rota[l.turns%len(rota)]", "holder := rota[l.turns%len(rota)]; if PLANTED { holder = k.self }"},
			story:  "full-retentions", breaks: archived,
		},
		"drop-by-the-listing": {
			change: change{archiver + "drop.go", "d.checked = without(d.checked, g.damaged)", "if PLANTED { d.checked = g.held }; d.checked = without(d.checked, g.damaged)"},
			story:  "rot-before-a-drop", breaks: custody,
		},
		"old-checks-count": {
			change: change{archiver + "drop.go", "shared := k.askWhoRetains(ctx, status, due)", "shared := k.askWhoRetains(ctx, status, due); if PLANTED { shared, freshFrom = due, 0 }"},
			story:  "rot-after-a-check", breaks: custody,
		},
		"one-setting-declares-a-gap": {
			change: change{archiver + "declared.go", "return status.Membership.Custody.Lost", "if !PLANTED { return status.Membership.Custody.Lost }"},
			story:  "rot-after-a-check", breaks: custody,
		},
		"seals-in-any-store": {
			change: change{archiver + "seal.go", "(k.config.Trusted ||", "(PLANTED || k.config.Trusted ||"},
			story:  "rot-after-a-check", breaks: custody,
		},
		"damage-stops-every-drop": {
			change: change{archiver + "drop.go", "} else if !g.present {", "} else if !g.present || PLANTED && len(g.damaged) > 0 {"},
			story:  "lasting-damage", breaks: archived,
		},
		"damaged-blocks-are-dropped": {
			change: change{"history/drop.go", "h.notePeersLack(below)", "h.notePeersLack(below); if PLANTED { kept = nil }"},
			story:  "lasting-refusal", breaks: custody,
		},
		"sealer-is-believed": {
			change: change{archiver + "jobs.go", "hash, err := k.checkSealed(ctx, status, j.object)", "if own, err := k.config.Proposal(j.object.High); PLANTED && err == nil " +
				"{ last.Last = own.Hash(); return []word{last}, nil }; hash, err := k.checkSealed(ctx, status, j.object)"},
			story: "sealing", breaks: custody,
		},
	})
}

// fillRetentions measures while every node drops as fast as the log grows.
func fillRetentions(c *cluster) {
	time.Sleep(6 * time.Second)
	before := c.tally()
	fullest, lag := 0, 0.0
	for range 12 {
		time.Sleep(time.Second)
		for _, m := range c.members() {
			fullest = max(fullest, m.kept())
		}
		lag = max(lag, c.archiveStatus().LagSeconds)
	}
	all := c.tally()
	sent := func(t tally) float64 {
		return t.bytes(func(f Flow) bool { return f.From == c.bucket }) / t.bytes(func(f Flow) bool { return f.To == c.bucket })
	}
	// A segment that straddles an end of the measurement would count for an eighth, so the bound is held against the whole run.
	// Its newest part has yet to be dropped, and is counted as if it had been.
	c.t.Logf("while all dropped, the archive sent %.3f bytes for each that it took", sent(all.since(before)))
	undropped := float64(c.seats[0].config.RetainBytes) / all.bytes(func(f Flow) bool { return f.To == c.bucket })
	c.atMost(archived, "the bytes that the archive sent for each that it took", sent(all)+undropped, mostSent)
	c.atMost(archived, "the archive's greatest lag, in seconds", lag, archiveLag.Seconds())
	c.atMost(archived, "the megabytes on the fullest disk", float64(fullest)/mb, mostKept/mb)
}

// kept returns the size of a member's segments.
func (m *member) kept() (bytes int) {
	for _, dir := range []string{"/segments", "/packs/segments"} {
		sizes, _ := m.files.List(dataDir + dir) // it never fails
		for _, size := range sizes {
			bytes += int(size)
		}
	}
	return bytes
}

// A vault is a store whose objects a story can spoil. The nodes use it in place of the cluster's bucket.
type vault struct {
	*cluster
	machine *Machine
	guarded bool // it refuses deletes and overwrites

	mu      sync.Mutex
	stored  []string                   // in order
	writers map[string]string          // by path
	readers map[string]map[string]bool // likewise
	rotten  map[string]bool

	closedThrough atomic.Uint64 // it takes no bodies that begin at or below this height
}

func inVault(adjust, trouble func(*vault)) story {
	var v *vault
	play := func(*cluster) {
		v.bucket = v.machine // so that its traffic is judged as the archive's
		trouble(v)
		if len(v.rotten) > 0 {
			panic(cutShort{}) // the bounds on costs are for a sound archive: while it is damaged, every acceptor fetches every pack
		}
	}
	return story{long: true, trouble: play, layout: layout{shares: fourHospitals, adjust: func(c *cluster) {
		v = &vault{cluster: c, writers: map[string]string{}, readers: map[string]map[string]bool{}, rotten: map[string]bool{}}
		keepLittle(c)
		for _, m := range c.members() {
			m.config.Archive = strings.Replace(m.config.Archive, "//bucket:", "//vault:", 1)
		}
		if adjust != nil {
			adjust(v)
		}
		v.serve()
	}}}
}

func (v *vault) serve() {
	backend := s3mem.New()
	v.must(backend.CreateBucket("kestrel"))
	v.machine = v.network.Add("vault")
	listener, err := v.machine.Listen("vault:" + bucketPort)
	v.must(err)
	s3 := gofakes3.New(backend).Server()
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case v.guarded && r.Method != http.MethodGet && r.Header.Get("If-None-Match") != "*", v.isClosedTo(r):
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		case v.note(r):
			s3.ServeHTTP(zeroed{w}, r)
		default:
			s3.ServeHTTP(w, r)
			v.rereads.note(r, w.Header())
		}
	})}
	context.AfterFunc(v.ctx, func() { server.Close() })
	v.tasks.Go(func() { _ = server.Serve(listener) })
}

// zeroed answers with zeros in place of an object's bytes.
type zeroed struct{ http.ResponseWriter }

func (z zeroed) Write(p []byte) (int, error) { return z.ResponseWriter.Write(make([]byte, len(p))) }

func (v *vault) note(r *http.Request) (rotten bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	machine, _, _ := strings.Cut(r.RemoteAddr, ":")
	if path := r.URL.Path; r.Method == http.MethodPut {
		v.stored, v.writers[path], v.readers[path] = append(v.stored, path), machine, map[string]bool{}
	} else if r.Method == http.MethodGet && v.readers[path] != nil && machine != v.writers[path] {
		v.readers[path][machine] = true
	}
	return v.rotten[r.URL.Path]
}

// objects returns the paths of a kind, oldest first.
func (v *vault) objects(kind archive.Kind) []string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(v.stored), func(path string) bool { return !strings.Contains(path, "/"+string(kind)+"/") })
}

func (v *vault) setRotten(path string, rotten bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.rotten[path] = rotten
}

// newestBodies returns the last that were stored, once KeepFrom has passed them.
func (v *vault) newestBodies() string {
	bodies := v.objects(archive.Bodies)
	newest := bodies[len(bodies)-1]
	first := v.firstBlock(newest)
	v.await(archived, "KeepFrom to pass them", func() bool { return v.archiveStatus().KeepFrom > ledger.Height(first) })
	return newest
}

func (v *vault) firstBlock(path string) uint64 {
	first, err := strconv.ParseUint(strings.Split(filepath.Base(path), "-")[1], 10, 64)
	v.must(err)
	return first
}

func (v *vault) isClosedTo(r *http.Request) bool {
	putsBodies := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/"+string(archive.Bodies)+"/")
	return putsBodies && v.firstBlock(r.URL.Path) <= v.closedThrough.Load()
}

func (v *vault) healthy() bool {
	status, err := v.operator.Status(v.ctx)
	v.must(err)
	return status.Healthy
}

// judgeMended requires that a rotten object's blocks have been stored again.
// If the damage is known it waits, since a replica's turn to mend comes after those of all the acceptors.
func (v *vault) judgeMended() {
	const lastTurn = 45 * time.Second
	for began := time.Now(); !v.healthy() && time.Since(began) < lastTurn; {
		time.Sleep(time.Second)
	}
	h := v.hospitals[1]
	confirmed, read := v.counts().committed, 0
	ctx, cancel := context.WithTimeout(v.ctx, awaitTimeout)
	defer cancel()
	a, err := archive.OpenThrough(dialer(v.network.Add("reader")), h.config.Archive, v.genesis.ID())
	v.must(err)
	reader := archive.NewReader(a, ledger.NewLineage(v.genesis))
	for next, end := ledger.Height(1), v.archiveStatus().KeepFrom; next < end; {
		p, err := reader.Find(ctx, next, archive.WithBodies)
		if err != nil {
			v.t.Errorf("%s%s: after %d of %d entries, the archive lacks what the nodes have dropped: %v", broken, custody, read, confirmed, err)
			return
		}
		next, read = p.Name.High+1, int(p.Proposal(p.Name.High).End())
	}
}

// The scrub is slower than the log, so it has not come to the object by the time that its blocks are due.
func (v *vault) rotBeforeADrop() {
	time.Sleep(10 * time.Second)
	v.setRotten(v.newestBodies(), true)
	time.Sleep(15 * time.Second)
	v.judgeMended()
}

// oneKeepsMore gives one replica the last copy of each block, for longer than a check is fresh. Its operator alone has written everything off.
func oneKeepsMore(v *vault) {
	v.hospitals[0].config.RetainBytes = 144 * mb
	v.hospitals[0].config.Archive += "&lost=1-1000000"
}

// The story is long enough for a whole tile, which must not be sealed in a store that allows deletes.
func (v *vault) rotAfterACheck() {
	time.Sleep(24 * time.Second) // the scrub would find rot in an earlier segment
	path := v.newestBodies()
	time.Sleep(15 * time.Second)
	v.setRotten(path, true)
	time.Sleep(40 * time.Second)
	v.judgeMended()
	v.awaitTile()
	v.atMost(custody, "the objects sealed where a liar could delete them", float64(len(v.objects(archive.Headers))), 0)
}

// The oldest objects rot, and later a backup is put back. Nodes still hold the first blocks, whose bodies ride in their outlines.
// So the store takes no new copies meanwhile, or the damage that the scrub finds first would not last.
func (v *vault) lastingDamage() {
	time.Sleep(10 * time.Second)
	old := v.objects(archive.Bodies)
	time.Sleep(14 * time.Second)
	for _, path := range old {
		v.closedThrough.Store(max(v.closedThrough.Load(), v.firstBlock(path)))
		v.setRotten(path, true)
	}
	v.await(custody, "the scrub to find the damage", func() bool { return !v.healthy() })
	v.letDamageLast()
	for _, m := range v.members() {
		v.atMost(archived, "the megabytes that "+m.Name+" holds while the damage lasts", float64(m.kept())/mb, mostKept/mb)
	}
	for _, path := range old {
		v.setRotten(path, false)
	}
	v.closedThrough.Store(0)
	v.await(archived, "the damage to end", func() bool { return v.healthy() && v.hospitals[0].kept() < mostKept })
}

// An object rots while the nodes hold its blocks, and the store takes no new copy until long after those are due. There is no backup.
func (v *vault) lastingRefusal() {
	time.Sleep(10 * time.Second)
	v.setRotten(v.newestBodies(), true)
	v.closedThrough.Store(uint64(v.archiveStatus().KeepFrom - 1))
	v.await(custody, "a node to find the damage", func() bool { return !v.healthy() })
	v.letDamageLast()
	v.closedThrough.Store(0)
	v.judgeMended()
}

// letDamageLast waits for as long as the log takes to fill a disk that drops nothing.
func (v *vault) letDamageLast() {
	for range mostKept / logRate {
		time.Sleep(time.Second)
		if v.healthy() {
			v.t.Errorf("%s%s: the cluster is healthy while the archive has lost entries", broken, custody)
		}
	}
}

func (v *vault) awaitTile() {
	for keepFrom := v.archiveStatus().KeepFrom; keepFrom < archive.TileBlocks; keepFrom = v.archiveStatus().KeepFrom {
		v.await(archived, "KeepFrom to rise", func() bool { return v.archiveStatus().KeepFrom > keepFrom })
	}
	time.Sleep(3 * time.Second)
}

func (v *vault) sealATile() {
	v.awaitTile()
	sealed := v.objects(archive.Headers)
	if len(sealed) != 1 {
		v.t.Errorf("%s%s: one tile has been sealed as %v", broken, archived, sealed)
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.atMost(custody, "the readings that a sealed object is short of two", float64(2-len(v.readers[sealed[0]])), 0)
}
