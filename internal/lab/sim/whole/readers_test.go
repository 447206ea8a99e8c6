package whole

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

const (
	// readerLag bounds a reader whose link can carry the log, whatever happens to its source.
	readerLag = 3 * time.Second
	// leaveWithin bounds the time from a source's falling silent until entries come from another.
	leaveWithin = 500 * time.Millisecond
	// spareShare is how much of its spare link a late reader must gain on the log with.
	spareShare = 0.8

	farArchive = 50 * time.Millisecond // for each request
)

// A visitor is a reader on a machine of its own. It may use any node, and prefers that of its own hospital.
type visitor struct {
	*Machine
	client *client.Client

	mu   sync.Mutex
	read int           // entries
	lag  time.Duration // the longest, from when an entry's block was made
}

func (c *cluster) visit(own *member) *visitor { return c.visitOnly(own, "") }

// visitOnly is visit for a reader that uses only the named node, unless the name is empty.
func (c *cluster) visitOnly(own *member, only string) *visitor {
	v := &visitor{Machine: c.network.Add("visitor")}
	v.Distance = 4 * time.Millisecond
	setLink(v.Machine, linkRate)
	v.client = c.dial(v.Machine, enrol.Identity{Name: "visitor", Hospital: "at-" + own.Name, Reader: true}, own, only)
	return v
}

// startRead has the visitor read until stop is called.
func (c *cluster) startRead(v *visitor, query client.Query) (stop func()) {
	ctx, stop := context.WithCancel(c.ctx)
	c.tasks.Go(func() {
		for entry, err := range v.client.Read(ctx, query) {
			if err != nil {
				if ctx.Err() == nil {
					c.t.Errorf("%s%s: the visitor's read ended: %v", broken, delivery, err)
				}
				return
			}
			v.mu.Lock()
			v.read++
			v.lag = max(v.lag, time.Since(entry.Time))
			v.mu.Unlock()
		}
	})
	return stop
}

func (v *visitor) progress() (entries int, lag time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.read, v.lag
}

// awaitSource returns the first seat, other than one, to send the visitor more than a handshake and a head would take.
func (c *cluster) awaitSource(v *visitor, except *member) *member {
	const someEntries, step = 8 * entryBytes, 5 * time.Millisecond
	before := c.network.Carried()
	for began := time.Now(); time.Since(began) < awaitTimeout; time.Sleep(step) {
		now := c.network.Carried()
		for _, m := range c.seats {
			flow := Flow{m.Machine, v.Machine, clientPort}
			if m != except && now[flow]-before[flow] > someEntries {
				return m
			}
		}
	}
	c.t.Fatalf("%s%s: no node sent the visitor entries for %v", broken, delivery, awaitTimeout)
	return nil
}

// silence has a machine send and receive nothing for a time. Its connections stay open.
func silence(m *member, d time.Duration) {
	m.In.Stall(d)
	m.Out.Stall(d)
}

// The visitor's source is replaced. Then the source that it has moved to falls silent.
func loseSources(c *cluster) {
	const silentFor = readerLag + time.Second // so that waiting would not do
	leader, followers := c.roles()
	v := c.visit(followers[0])
	defer c.startRead(v, client.Query{Last: 1, Follow: true})()
	time.Sleep(time.Second)
	c.replace(leader, followers[0])
	time.Sleep(2 * time.Second)

	source := c.awaitSource(v, nil)
	silence(source, silentFor)
	began := time.Now()
	c.awaitSource(v, source)
	c.within(delivery, "the wait for entries from another source", time.Since(began), leaveWithin)
	time.Sleep(silentFor)
	_, lag := v.progress()
	c.within(delivery, "the visitor's longest delivery", lag, readerLag)
}

// keepLittle leaves all but the last few seconds of the log to the archive.
func keepLittle(c *cluster) {
	for _, m := range c.members() {
		m.config.RetainBytes = 16 * mb
	}
}

func readLate(c *cluster) { c.catchUp(time.Minute) }

// catchUp has a visitor begin some time behind. It is timed until it is within the usual lag of the end, but for no longer than that time.
func (c *cluster) catchUp(late time.Duration) {
	time.Sleep(late)
	_, followers := c.roles()
	v := c.visit(followers[0])
	began := time.Now()
	behind := c.counts().committed * entryBytes
	defer c.startRead(v, client.Query{Follow: true})()
	left := behind
	for ; left > logRate && time.Since(began) < late; time.Sleep(pollEvery) {
		read, _ := v.progress()
		left = (c.counts().committed - read) * entryBytes
	}
	gain := float64(behind-left) / time.Since(began).Seconds()
	c.atMost(delivery, "the share of its spare link that a late reader did not gain with", 1-gain/(linkRate-logRate), 1-spareShare)
}

// The visitor reads one hospital's entries at that hospital's replica, which has dropped most of them.
func readOneHospital(c *cluster) {
	time.Sleep(15 * time.Second)
	h := c.hospitals[0]
	v := c.visitOnly(h.member, h.Name) // only a named node is trusted to filter
	before := c.tally()
	fetchedBefore := c.rereads.by(h.Name)
	confirmed := map[ledger.Position]bool{}
	h.note(func() {
		for _, p := range h.positions {
			confirmed[p] = true
		}
	})
	if len(confirmed) == 0 {
		c.t.Error("the hospital has no receipt to compare the read with")
	}
	returned := 0.0
	// Only a fresh read is sure to reach another client's last receipts.
	for entry, err := range v.client.Read(c.ctx, client.Query{Origin: "at-" + h.Name, Fresh: true}) {
		c.must(err)
		delete(confirmed, entry.Position)
		returned += entryBytes
	}
	c.atMost(delivery, "the confirmed entries that a filter left out", float64(len(confirmed)), 0)
	fetched := float64(c.rereads.by(h.Name) - fetchedBefore)
	if fetched == 0 {
		c.t.Error("the read did not reach the archive")
	}
	taken := c.tally().since(before).bytes(func(f Flow) bool { return f.To == v.Machine })
	c.atMost(traffic, "the bytes of bodies that a node fetched for each that a filter returned", fetched/returned, framing)
	c.atMost(traffic, "the bytes that the visitor took in for each", taken/returned, framing)
}

// rereads counts the bytes of bodies that each machine takes from the stores. It leaves out an object's first reading, which is its check.
type rereads struct {
	mu    sync.Mutex
	read  map[string]bool // by path
	bytes map[string]int  // by machine
}

func (r *rereads) note(request *http.Request, answer http.Header) {
	if request.Method != http.MethodGet || !isOf(archive.Bodies, request.URL.Path) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.read == nil {
		r.read = map[string]bool{}
		r.bytes = map[string]int{}
	}
	if r.read[request.URL.Path] {
		machine, _, _ := strings.Cut(request.RemoteAddr, ":")
		length, _ := strconv.Atoi(answer.Get("Content-Length")) // a refusal has none
		r.bytes[machine] += length
	}
	r.read[request.URL.Path] = true
}

func (r *rereads) by(machine string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes[machine]
}
