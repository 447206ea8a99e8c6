package whole

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/age"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

const (
	anyAge      promise = "any age"     // no release, and no verdict of health, waits for what a sound archive has
	lastCopy    promise = "last copy"   // no leaver is released while its copy may be the last
	accountable promise = "accountable" // a client's old commit is confirmed, or shown to be of a fork
)

// An agedCluster has sealed one tile of headers, which no node has.
type agedCluster struct {
	*cluster
	archiveDir string // has a folder for each store
}

var agedStories = map[string]func(agedCluster){
	"aged-replacement":  replaceWhileRestocking,
	"aged-archive-away": replaceWithTheArchiveAway,
	"aged-clients":      comeBackWithOldCommits,
}

func TestAnAgedLog(t *testing.T) {
	for name, tell := range agedStories {
		t.Run(name, func(t *testing.T) {
			slowtest.MarkUnless(t, name == "aged-clients")
			defer takeTurn(t)()
			synctest.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(context.Background())
				c := agedCluster{&cluster{t: t, ctx: ctx, rng: rand.New(rand.NewPCG(*seed, 0))}, t.TempDir() + "/archive"}
				c.layout = layout{link: linkRate, adjust: func(*cluster) { c.age() }}
				defer time.Sleep(idleConnectionsEnd)
				defer c.tasks.Wait()
				defer stop()
				c.start()
				tell(c)
			})
		})
	}
}

// age leaves each node a retention that would take it minutes to restock.
func (c agedCluster) age() {
	const restockRate = 32 << 10
	main := "file://" + c.archiveDir + "/main"
	var nodes []age.Node
	for _, m := range c.seats {
		m.config.Archive, m.config.BackgroundBytes, m.config.IndexEntries = main, restockRate, 10
		m.config.Stores = map[string]string{storeNames[1]: "file://" + c.archiveDir + "/second"}
		nodes = append(nodes, age.Node{Node: m.config, FS: m.FS()})
	}
	c.must(age.Nodes(c.authority.PrivateKey, nodes, age.Options{Charters: 2, Blocks: archive.TileBlocks + 10, SegmentBlocks: 32, Archive: main}))
}

func (c agedCluster) awaitStatus(p promise, what string, holds func(*client.Status) bool) {
	c.t.Helper()
	c.await(p, what, func() bool {
		status, err := c.operator.Status(c.ctx)
		return err == nil && holds(status)
	})
}

// beginReplacing returns the leaver, and a function that says whether it has been released.
func (c agedCluster) beginReplacing() (leaver *member, released func() bool) {
	_, followers := c.roles()
	done := make(chan struct{}, 1)
	c.tasks.Go(func() {
		if _, err := c.operator.Replace(c.ctx, []client.Swap{{Old: followers[0].Name, New: c.seats[acceptors].Name}}, nil); err == nil {
			done <- struct{}{}
		}
	})
	return followers[0], func() bool { return len(done) > 0 }
}

func replaceWhileRestocking(c agedCluster) {
	_, released := c.beginReplacing()
	c.await(anyAge, "the leaver's release", released)
	c.awaitStatus(anyAge, "health, with a note of the restocking", func(s *client.Status) bool {
		return s.Healthy && s.Archive != nil && slices.ContainsFunc(s.Archive.Caveats, func(note string) bool {
			return strings.HasPrefix(note, c.seats[acceptors].Name+" is restocking")
		})
	})
}

func replaceWithTheArchiveAway(c agedCluster) {
	c.awaitStatus(anyAge, "health", func(s *client.Status) bool { return s.Healthy })
	c.must(os.Rename(c.archiveDir, c.archiveDir+"-away"))
	c.must(c.orderAfresh("ward"))
	time.Sleep(2 * settleFor)
	for _, name := range storeNames[:2] { // so that only its copies keep the leaver
		c.twoHospitals(func(operator *client.Client) (bool, error) { return operator.WaiveStore(c.ctx, name) })
	}
	leaver, released := c.beginReplacing()
	if time.Sleep(10 * time.Second); released() {
		c.t.Fatal(broken + string(lastCopy) + ": the leaver was released")
	}
	for _, m := range c.seats[:2] {
		name := "operator-" + m.Name
		_, err := c.dial(c.network.Add(name), enrol.Identity{Name: name, Hospital: "at-" + m.Name, Operator: true}, m, "").Waive(c.ctx, leaver.Name)
		c.must(err)
	}
	waived := time.Now()
	c.await(anyAge, "the release, once it is waived", released)
	c.within(anyAge, "the wait for the release, once it is waived", time.Since(waived), 10*time.Second)
}

func comeBackWithOldCommits(c agedCluster) {
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	reader := func(name string, options client.Options) *client.Client {
		return c.dialWith(c.network.Add(name), enrol.Identity{Name: name, Hospital: "elsewhere", Reader: true}, c.seats[0], options)
	}
	first := reader("reader", client.Options{})
	var old *ledger.Receipt
	for e, err := range first.Read(ctx, client.Query{Key: "patient-1", Limit: 1}) {
		c.must(err)
		old = first.WithLineage(e.Receipt)
	}
	c.await(accountable, "the old commits to be confirmed", func() bool {
		commits, _ := first.Unconfirmed()
		return commits == 0
	})

	seen := func(commit *ledger.Commit) client.Options {
		lineage := ledger.NewLineage(c.genesis)
		c.must(lineage.CheckReceipt(old))
		return client.Options{Seen: bytes.NewReader(audit.Exhibit(lineage, commit))}
	}
	_, err := reader("returning", seen(&old.Commit)).End(ctx, true)
	c.must(err)

	id := enrol.Identity{Name: "deceived", Hospital: "elsewhere", Reader: true}
	deceived, err := c.tryDial(c.network.Add(id.Name), id, c.seats[0], seen(c.forge(old.Commit)))
	if err == nil {
		_, err = deceived.End(ctx, true)
	}
	if !errors.As(err, new(*client.ForkError)) {
		c.t.Errorf("%s%s: a client with a commit of another branch got: %v", broken, accountable, err)
	}
}

// forge has the leader and the voters of a commit's last block certify another in its place.
func (c agedCluster) forge(commit ledger.Commit) *ledger.Commit {
	sign := func(s ledger.Statement) ledger.Signature {
		by := slices.IndexFunc(c.seats, func(m *member) bool { return m.config.Credentials.Key == s.By.Node })
		return s.Sign(c.genesis.ID(), c.seats[by].config.Credentials.PrivateKey).Signature
	}
	p := commit.Proposals[len(commit.Proposals)-1]
	p.Time++
	p.Signature = sign(p.Statement())
	certificate := ledger.Certificate{Tip: p.Tip(), Votes: slices.Clone(commit.Certificate.Votes)}
	for i, vote := range certificate.Votes {
		certificate.Votes[i].Signature = sign(ledger.Statement{Kind: ledger.KindVote, Tip: certificate.Tip, By: vote.By})
	}
	return &ledger.Commit{Proposals: []ledger.Proposal{p}, Certificate: certificate}
}
