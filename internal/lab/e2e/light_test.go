package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

var twinSeed = flag.Uint64("twin-seed", 1, "draws the orders of the comparison of a light node with the old form")

// A comparison holds a light node, a scoped node of the old form and a model against each other.
type comparison struct {
	*twins
	rng *mathrand.Rand

	own, other *client.Client // of the scoped hospital, and of one that reads everything
	writers    [2]*client.Writer
	followers  []*follower

	log    []client.Entry                        // as the other hospital has read it
	linked map[string]map[ledger.Position]string // from a position on, the key that is linked to this one, or ""
}

// A follower is one read that stays open through the troubles.
type follower struct {
	name string
	from ledger.Position
	end  func()

	mu    sync.Mutex
	given []ledger.Position
	next  ledger.Position
	err   error
}

func newComparison(t testing.TB, retain int64, skew time.Duration) *comparison {
	return compareTwins(startTwins(t, retain, skew))
}

func compareTwins(t *twins) *comparison {
	c := &comparison{twins: t, rng: mathrand.New(mathrand.NewPCG(*twinSeed, 0)), linked: map[string]map[ledger.Position]string{}}
	c.connect()
	t.Cleanup(c.disconnect)
	c.matchStore(0) // which wakes the feeds
	return c
}

// connect makes the clients, and starts a follower at each node of the hospital, and one that chooses for itself.
func (c *comparison) connect() {
	c.other, c.own = c.dial(c.ProfilePath(), client.Options{}), c.dial(c.hospital.Profile, client.Options{Node: twinLight})
	for i, from := range []*client.Client{c.own, c.other} {
		var err error
		c.writers[i], err = from.NewWriter(c.ctx)
		c.must(err)
	}
	for _, name := range []string{twinLight, twinOld, ""} {
		c.followers = append(c.followers, c.follow(client.Options{Node: name}))
	}
}

func (c *comparison) follow(options client.Options) *follower {
	reader := c.dial(c.hospital.Profile, options)
	ctx, cancel := context.WithCancel(c.ctx)
	var reading sync.WaitGroup
	from := ledger.Position(len(c.log))
	f := &follower{name: options.Node, from: from, next: from, end: func() {
		cancel()
		reading.Wait()
		_ = reader.Close()
	}}
	note := func(change func()) {
		f.mu.Lock()
		defer f.mu.Unlock()
		change()
	}
	reading.Go(func() {
		for e, err := range reader.ReadWithProgress(ctx, client.Query{From: from, Follow: true}, func(l client.Landmark) { note(func() { f.next = l.Next }) }) {
			note(func() { f.given, f.err = append(f.given, e.Position), err })
		}
	})
	return f
}

func (c *comparison) disconnect() {
	for _, f := range c.followers {
		f.end()
	}
	c.followers = nil
	_, _ = c.own.Close(), c.other.Close()
}

// order appends some orders of both hospitals at once, on patients whom they may share.
func (c *comparison) order(count, payloadBytes int) {
	results := make(chan error, count)
	for range count {
		writer, key := c.writers[1], fmt.Sprint("patient-", c.rng.IntN(60))
		if c.rng.IntN(4) == 0 {
			writer, key = c.writers[0], fmt.Sprint("patient-", c.rng.IntN(30))
		}
		if c.rng.IntN(10) == 0 {
			key = ""
		}
		payload := make([]byte, payloadBytes)
		rand.Read(payload)
		c.must(writer.Send(c.ctx, key, payload, func(_ *ledger.Receipt, err error) { results <- err }))
		time.Sleep(time.Duration(c.rng.IntN(2000)) * time.Microsecond)
	}
	for range count {
		c.must(<-results)
	}
}

func (c *comparison) append(writer int, key string) ledger.Position {
	receipt, err := c.writers[writer].Append(c.ctx, key, []byte("an order"))
	c.must(err)
	return receipt.Position
}

// owed is the model: the rule of docs/use/scoped.md, applied to the whole log. No entry here is near the end of a period.
func (c *comparison) owed(from ledger.Position) (positions []ledger.Position) {
	const period = 365 * 24 * time.Hour
	last, partner := map[string]time.Time{}, map[string]string{}
	for _, e := range c.log {
		for key, changes := range c.linked {
			if other, changed := changes[e.Position]; changed {
				partner[key] = other
			}
		}
		treats := func(key string) bool { return key != "" && e.Time.Sub(last[key]) < period }
		own := e.Origin == c.hospital.Hospital
		if e.Position >= from && (own || treats(e.Key) || treats(partner[e.Key])) {
			positions = append(positions, e.Position)
		}
		if own {
			last[e.Key] = e.Time
		}
	}
	return positions
}

func (c *comparison) readLog() {
	for e, err := range c.other.Read(c.ctx, client.Query{From: ledger.Position(len(c.log)), Fresh: true}) {
		c.must(err)
		e.Payload = nil
		c.log = append(c.log, e)
	}
}

// match requires that every follower, and the light node's own store, has just what the model says, once and in order.
func (c *comparison) match(after string, storeFrom ledger.Position) {
	c.Helper()
	c.readLog()
	for _, f := range c.followers {
		var given []ledger.Position
		c.until(fmt.Sprintf("the follower at %q, after %s", f.name, after), func(context.Context) error {
			f.mu.Lock()
			defer f.mu.Unlock()
			c.must(f.err)
			if given = f.given; f.next < ledger.Position(len(c.log)) {
				return fmt.Errorf("it is at %d of %d", f.next, len(c.log))
			}
			return nil
		})
		if want := c.owed(f.from); !slices.Equal(given, want) {
			c.Fatalf("after %s, the follower at %q was given\n%v, want\n%v", after, f.name, given, want)
		}
	}
	c.matchStore(storeFrom)
	c.Logf("%s: %d of %d entries are owed", after, len(c.owed(0)), len(c.log))
}

// matchStore makes a read that only the store can answer, and one in plain entries.
func (c *comparison) matchStore(from ledger.Position) {
	c.Helper()
	witnessed := &api.ReadRequest{From: uint64(from), Fresh: true, Spans: true, Outlined: new(api.Filter), Witnessed: true}
	for _, req := range []*api.ReadRequest{witnessed, {From: uint64(from), Fresh: true}} {
		var given []ledger.Position
		c.until("the light node's store", func(ctx context.Context) (err error) {
			given, err = c.readAtLight(ctx, req)
			return err
		})
		if want := c.owed(from); !slices.Equal(given, want) {
			c.Fatalf("the light node answers %v with\n%v, want\n%v", req, given, want)
		}
	}
}

func (c *comparison) readAtLight(ctx context.Context, req *api.ReadRequest) (given []ledger.Position, _ error) {
	call, err := c.callAt(twinLight, c.hospital.Profile).Read(ctx, req)
	if err != nil {
		return nil, err
	}
	defer call.Close()
	for call.Receive() {
		for _, e := range call.Msg().Entries {
			given = append(given, ledger.Position(e.Position))
		}
		for _, selected := range call.Msg().GetSelection().GetPacks() {
			var commit ledger.Commit
			c.must(ledger.Unmarshal(call.Msg().Selection.Commit, &commit))
			receipts, err := api.OpenSelected(&commit, selected)
			c.must(err)
			for i := range receipts {
				given = append(given, receipts[i].Position)
			}
		}
	}
	return given, call.Err()
}

// feedFromReplica restarts the light node, which then forgets the sources that it has left.
func (c *comparison) feedFromReplica() {
	c.front.play(nil)
	c.stop(twinLight)
	c.awaitStreams(0)
	c.start(twinLight)
	c.awaitStreams(1)
}

func (c *comparison) awaitStreams(want int) {
	c.Helper()
	c.until(fmt.Sprint(want, " streams from the replica"), func(context.Context) error {
		if _, streams := c.front.counts(); streams != want {
			return fmt.Errorf("there are %d", streams)
		}
		return nil
	})
}

// relist changes the list that comes with a response, and reports whether that has anything to change.
func relist(res *api.FeedResponse, change func(*owed.List)) bool {
	list := new(owed.List)
	if ledger.Unmarshal(res.Owed, list) != nil || len(list.Blocks) == 0 {
		return false
	}
	change(list)
	res.Owed = ledger.Marshal(list)
	return true
}

// tricks are what a source can do to a response. The last two are only for a feed.
var tricks = []struct {
	name string
	play func(*api.FeedResponse) bool
}{
	{"hides an entry", func(res *api.FeedResponse) bool {
		if len(res.GetSelection().GetPacks()) == 0 {
			return false
		}
		res.Selection.Packs = res.Selection.Packs[1:]
		return true
	}},
	{"hides a block's entries from its list too", func(res *api.FeedResponse) bool {
		return relist(res, func(l *owed.List) { l.Blocks, res.Selection.Packs, res.Own = nil, nil, nil })
	}},
	{"passes a block off as one that the node has", func(res *api.FeedResponse) bool {
		return relist(res, func(l *owed.List) { l.Start, l.Blocks, res.Selection.Packs, res.Own = l.End(), nil, nil, nil })
	}},
	{"adds an entry again", func(res *api.FeedResponse) bool {
		if len(res.GetSelection().GetPacks()) == 0 {
			return false
		}
		res.Selection.Packs = append(res.Selection.Packs, res.Selection.Packs[0])
		return true
	}},
	{"reorders entries", func(res *api.FeedResponse) bool {
		slices.Reverse(res.GetSelection().GetPacks())
		return len(res.GetSelection().GetPacks()) > 1
	}},
	{"hides the node's own pack", func(res *api.FeedResponse) bool {
		had := len(res.Own) > 0
		res.Own = nil
		return had
	}},
	{"limps", func(res *api.FeedResponse) bool {
		res.Reset()
		return true
	}},
}

func TestALightNodeIsGivenWhatTheOldFormAndAModelAre(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 0, -400*24*time.Hour)
	c.append(0, "lapses")
	c.order(100, 100)
	c.match("the first orders", 0)

	c.disconnect()
	c.stopAll()
	c.skew.Store(0)
	c.startAll()
	c.connect()
	lapsed := c.append(1, "lapses")
	c.order(100, 100)
	if c.match("a year", 0); slices.Contains(c.owed(0), lapsed) {
		t.Fatal("no scope has lapsed")
	}

	for _, trick := range tricks {
		c.feedFromReplica()
		c.front.play(trick.play)
		for played := 0; played == 0; played, _ = c.front.counts() {
			c.order(30, 100)
		}
		c.awaitStreams(0)
		c.match("a source that "+trick.name, 0)
	}
	c.feedFromReplica()
	c.stop(twinReplica)
	c.order(50, 100)
	c.match("a dead source", 0)

	c.linkAndUndo()
	replaced := make(chan error, 1)
	go func() {
		_, err := c.other.Replace(c.ctx, []client.Swap{{Old: "n1", New: twinSpare}}, nil)
		replaced <- err
	}()
	for len(replaced) == 0 {
		c.order(20, 100)
	}
	c.must(<-replaced)
	c.order(50, 100)
	c.match("a replacement", 0)
	c.start(twinReplica)

	c.beAwayForAnEpoch()
	c.match("an absence", 0)
	c.restore()
	c.match("a restore", 0)
}

func (c *comparison) linkAndUndo() {
	c.must(c.AllowOwnLinks(c.ctx))
	c.append(0, "married")
	before := c.append(1, "maiden")
	request := client.LinkRequest{Old: "maiden", Survivor: "married", User: "clerk", Reason: "one person"}
	link, err := c.other.Link(c.ctx, request)
	c.must(err)
	during := c.append(1, "maiden")
	undo, err := c.other.Unlink(c.ctx, request)
	c.must(err)
	after := c.append(1, "maiden")
	c.linked["maiden"] = map[ledger.Position]string{link.Position: "married", undo.Position + 2: ""}
	c.match("a link and its undo", 0)
	if all := c.owed(0); slices.Contains(all, before) || !slices.Contains(all, during) || slices.Contains(all, after) {
		c.Fatal("the model has missed the link")
	}
}

// beAwayForAnEpoch has the light node miss the end of an epoch, with orders on each side of it.
func (c *comparison) beAwayForAnEpoch() {
	c.stop(twinLight)
	c.followers[0].end()
	var blocks sync.WaitGroup
	for range 4 {
		blocks.Go(func() {
			for height := ledger.Height(0); height <= ledger.FeedEpoch && !c.Failed(); {
				receipt, err := c.writers[1].Append(c.ctx, "patient-1", []byte("an order"))
				if err != nil {
					c.Error(err)
					return
				}
				height = receipt.Commit.Proposals[0].Height
			}
		})
	}
	blocks.Wait()
	c.append(1, "patient-1")
	c.start(twinLight)
	c.followers[0] = c.follow(client.Options{Node: twinLight})
}

// restore takes every full node back to a backup. The log so gives up entries that the light node has, one of which gained its hospital a patient.
func (c *comparison) restore() { c.restoreAfter(func() {}) }

// restoreAfter is restore, with a step while the log has the entries that it will give up.
func (c *comparison) restoreAfter(step func()) {
	backups := c.TempDir()
	c.disconnect()
	c.stopAll()
	for _, name := range twinFullNodes {
		c.copyData(c.settings(name).DataDir, filepath.Join(backups, name))
	}
	c.startAll()
	c.connect()
	kept := len(c.log)
	c.append(1, "a stranger") // no survivor has this, so the era ends before it
	c.append(0, "gained in vain")
	c.order(50, 100)
	c.match("orders that will be given up", 0)
	step()
	c.disconnect()
	c.stopAll()
	for _, name := range twinFullNodes {
		c.copyData(filepath.Join(backups, name), c.settings(name).DataDir)
	}
	restoration := setup.Restoration{}
	restoration.GiveUp, restoration.GiveUpPending = time.Hour, true
	_, err := c.Restore(c.ctx, restoration)
	c.must(err)
	_, err = os.Stat(filepath.Join(c.settings(twinLight).DataDir, chartstore.Folder))
	c.must(err)
	c.log = c.log[:kept]
	c.startAll()
	c.connect()
	c.append(1, "gained in vain")
	c.order(100, 100)
}

func TestALightNodeCannotFalsifyItsOwnHospitalsGoClient(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 0, 0)
	c.followers[1].end()
	c.followers = slices.Delete(c.followers, 1, 2)
	c.stop(twinOld) // so that the clients' first choice is the light node
	for _, trick := range tricks[:len(tricks)-2] {
		lying := c.newFront(c.settings(twinLight), c.credentialsOf(c.hospital.Profile))
		lying.play(trick.play)
		dial := func(ctx context.Context, _, address string) (net.Conn, error) { return lying.dial(ctx, address) }
		c.followers[1].end()
		c.followers[1] = c.follow(client.Options{DialContext: dial})
		for played := 0; played == 0; played, _ = lying.counts() {
			c.order(30, 100)
		}
		c.match("a node that "+trick.name, 0)
	}
}

func TestNoOneAcceptorCanHideAnEntryFromAReadThatALightNodePassesOn(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 0, 0)
	c.order(50, 100)
	c.match("some orders", 0)
	c.disconnect()
	c.stop(twinLight)
	for _, name := range []string{"n1", "n2", "n3"} {
		c.others = append(c.others, c.newFront(c.settings(name), c.settings(twinLight).Credentials))
	}
	c.start(twinLight)
	light, want := c.callAt(twinLight, c.hospital.Profile), c.owed(0)
	for _, liar := range c.others { // one of them is the node's upstream
		liar.play(tricks[0].play)
		var given []ledger.Position
		req := &api.ReadRequest{SinceUnixMs: 1} // only acceptors say where a time falls
		c.until("the last page", func(ctx context.Context) error {
			page, err := light.ReadPage(ctx, req)
			if err != nil {
				return err
			}
			for _, e := range page.Entries {
				given = append(given, ledger.Position(e.Position))
			}
			req = &api.ReadRequest{From: page.Next}
			if page.Next < uint64(len(c.log)) {
				return errors.New("there are more")
			}
			return nil
		})
		if !slices.Equal(given, want) {
			t.Fatalf("the read has %v, want %v", given, want)
		}
		liar.play(nil)
	}
}

func TestALightNodeGoesThroughADiscard(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 8<<20, 0)
	payload := make([]byte, 32<<10) // too large to ride in its block, which would stay
	rand.Read(payload)
	first, err := c.writers[0].Append(c.ctx, "discharged", payload)
	c.must(err)
	p := newPharmacy(c)
	p.lookUpAll("an order", "discharged")
	hasFirstEntry := func(name string) bool {
		_, err := c.callAt(name, c.ProfilePath()).Receipt(c.ctx, new(api.ReceiptRequest))
		return api.FailureOf(err).GetReason() != api.Reason_REASON_GONE
	}
	for slices.ContainsFunc([]string{"n1", "n2", "n3", twinReplica}, hasFirstEntry) {
		c.order(100, 32<<10)
		c.match("more orders", 0)
	}
	p.checkDiscarded("discharged", first.Position)

	// With an empty disk it can begin only after what is discarded. Earlier reads are passed on.
	c.disconnect()
	c.stop(twinLight)
	c.must(os.RemoveAll(c.settings(twinLight).DataDir))
	c.start(twinLight)
	end := ledger.Position(len(c.log))
	c.matchStore(end)
	c.connect()
	c.order(50, 100)
	c.match("an empty disk", end)
	c.until("a read from before the store", func(ctx context.Context) error {
		given, err := c.readAtLight(ctx, &api.ReadRequest{From: uint64(end - 20), Fresh: true})
		if want := c.owed(end - 20); err == nil && !slices.Equal(given, want) {
			t.Fatalf("a read that is passed on has %v, want %v", given, want)
		}
		return err
	})
	c.until("a refusal of what is discarded", func(ctx context.Context) error {
		_, err := c.readAtLight(ctx, new(api.ReadRequest))
		if err == nil {
			t.Fatal("a read of the whole log has passed over what is discarded")
		} else if api.FailureOf(err).GetReason() == api.Reason_REASON_GONE {
			return nil
		}
		return errors.Join(errors.New("another error"), err)
	})
}
