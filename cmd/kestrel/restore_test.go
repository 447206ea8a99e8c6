package main

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/givenup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// A disaster is a cluster that is about to lose its quorum for good.
type disaster struct {
	cluster
	options dev.Options
}

func newDisaster(t *testing.T, acceptors int, archived bool) disaster {
	t.Parallel()
	o := dev.Options{Dir: t.TempDir(), Acceptors: acceptors, Spares: 1, DieWithParent: true}
	if archived {
		o.Archive = "file://" + t.TempDir()
	}
	return disaster{startClusterWith(t, o), o}
}

func (d disaster) node(name string) dev.Node {
	node, err := d.Node(name)
	check(d.t, err)
	return node
}

// strike kills every node, and erases the disks of all but the given ones.
func (d disaster) strike(spared ...string) {
	nodes, err := d.Nodes()
	check(d.t, err)
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	check(d.t, d.Kill(names...))
	for _, n := range nodes {
		if !slices.Contains(spared, n.Name) {
			check(d.t, os.RemoveAll(n.DataDir))
		}
	}
}

type restored struct {
	Recovery string
	Era      uint64
	Next     int    `json:"next_position"`
	Saved    string `json:"given_up_saved_in"`
}

func (d disaster) restore() (r restored) {
	d.t.Helper()
	kestrel(d.t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--json", "--dir", d.options.Dir).decode(&r)
	d.up()
	return r
}

func (d disaster) up() {
	d.t.Helper()
	_, err := dev.Up(deadline(d.t), d.options)
	check(d.t, err)
}

// drawSeats has each node draw a seat, and returns the value for --nodes.
func drawSeats(t *testing.T, node func(string) dev.Node, names []string) string {
	t.Helper()
	var seats []string
	for _, name := range names {
		var drawn struct{ Seat string }
		kestrel(t, "", "node", "draw-seat", "--json", "--config", node(name).Config).decode(&drawn)
		seats = append(seats, drawn.Seat)
	}
	return strings.Join(seats, ",")
}

// consortium runs a command of the registrar's. The nodes that a recovery names first draw their seats.
func (d disaster) consortium(command string, args ...string) outcome {
	if i := slices.Index(args, "--nodes"); i >= 0 && command == "recover" {
		args = slices.Clone(args)
		args[i+1] = drawSeats(d.t, d.node, strings.Split(args[i+1], ","))
	}
	return kestrel(d.t, "", append([]string{"consortium", command, "--dir", filepath.Join(d.options.Dir, "consortium")}, args...)...)
}

func (d disaster) verify(args ...string) outcome {
	return kestrel(d.t, "", append([]string{"verify", "--genesis", d.GenesisPath()}, args...)...)
}

func (d disaster) dial() *client.Client {
	profile, err := client.LoadProfile(d.ProfilePath())
	check(d.t, err)
	c, err := client.Dial(deadline(d.t), profile, client.Options{})
	check(d.t, err)
	d.t.Cleanup(func() { _ = c.Close() }) // the test has seen how it ended
	return c
}

func TestAnOldBackupBeginsANewEra(t *testing.T) {
	slowtest.Mark(t)
	d, receipts := newDisaster(t, 3, false), t.TempDir()
	d.run("kept\n", "append --writer ward --first-seq 1 --receipts "+receipts).exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	d.consortium("recover", "--keep", t.TempDir(), "--nodes", "n1,n2,n3").exits(cli.ExitUsage, "not a node's data folder")
	check(t, d.Stop("n2"))
	d.consortium("recover", "--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3").exits(cli.ExitFailed, "it has just committed a block")
	kestrel(t, "", "dev", "restore", "--dir", d.options.Dir).exits(cli.ExitFailed, "is running")

	d.run("lost\n", "append --writer ward --first-seq 2 --receipts "+receipts).exits(cli.ExitDone)
	running := d.dial()
	w, err := running.NewWriter(deadline(t))
	check(t, err)
	check(t, d.Kill("n1"))
	d.consortium("recover", "--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3").exits(cli.ExitFailed, "may hold more")
	d.strike("n2")
	check(t, os.RemoveAll(filepath.Dir(d.node("n1").Config))) // its key too
	r := d.restore()
	if r.Next != 1 || r.Era != 1 {
		t.Fatalf("restored %+v", r)
	}

	_, err = w.Append(deadline(t), "", []byte("old writer"))
	if era, ok := errors.AsType[*client.EraError](err); !ok || era.Era != 1 || era.From != 1 || !era.Lost {
		t.Errorf("a writer of the old era: %v", err)
	}
	d.run("", "read --raw --fresh --limit 1").exits(cli.ExitDone, "era 1 goes on from position 1").prints("kept\n")
	d.run("gap\n", "append --writer ward --first-seq 3").exits(cli.ExitLater, "before era 1 began")
	after := t.TempDir()
	d.run("again\n", "append --writer ward --first-seq 2 --receipts "+after).exits(cli.ExitDone)
	later, _ := filepath.Glob(filepath.Join(after, "*.json"))
	d.verify(later[0]).exits(cli.ExitDone)
	d.verify(filepath.Join(receipts, "1.json")).exits(cli.ExitDone)
	orphans := filepath.Join(t.TempDir(), "orphans")
	d.run("", "orphans --out "+orphans+" "+receipts).exits(cli.ExitDone)
	if listed, _ := os.ReadFile(filepath.Join(orphans, "hospital-01.jsonl")); strings.Count(string(listed), "\n") != 1 || !strings.Contains(string(listed), `"orphaned"`) {
		t.Errorf("the orphans are %s", listed)
	}
	kept := filepath.Join(receipts, "0.json")
	for _, era := range []string{r.Recovery, later[0]} {
		if verdict := d.verify("--era", era, kept); era == r.Recovery || leadsDown(t, later[0], kept) {
			verdict.exits(cli.ExitDone)
		} else {
			verdict.exits(cli.ExitFailed, "cannot tell")
		}
		d.verify("--era", era, filepath.Join(receipts, "1.json")).exits(cli.ExitFailed, "overridden")
	}
}

// leadsDown reports whether the headers in two receipts lead from the base of the later one's era to the earlier one's block.
// They do not if a few empty blocks came between, as when the node that was backed up had led.
func leadsDown(t *testing.T, later, earlier string) bool {
	t.Helper()
	headers := ledger.Headers{}
	var base, block ledger.Hash
	for _, path := range []string{later, earlier} {
		var receipt ledger.Receipt
		data, err := os.ReadFile(path)
		check(t, errors.Join(err, json.Unmarshal(data, &receipt)))
		block = receipt.Commit.Proposals[0].Hash()
		for _, p := range receipt.Commit.Proposals {
			headers[p.Hash()] = &p.Header
		}
		for _, c := range receipt.Lineage {
			headers[c.Base.Hash()] = &c.Base.Header
			if c.Recovery != nil {
				base = c.Base.Hash()
			}
		}
	}
	if headers[base] == nil {
		t.Fatal("the later receipt has no recovery")
	}
	return headers.Ancestry(base)[block]
}

// TestOneDiskOrTheArchiveIsEnough strikes under load, so that the last disk lacks the bodies of some committed packs.
func TestOneDiskOrTheArchiveIsEnough(t *testing.T) {
	for name, c := range map[string]struct {
		archived bool
		spared   []string
	}{"one disk": {false, []string{"n5"}}, "one disk and the archive": {true, []string{"n5"}}, "the archive alone": {true, nil}} {
		t.Run(name, func(t *testing.T) {
			slowtest.MarkUnless(t, name == "one disk")
			d := newDisaster(t, 7, c.archived)
			acked := d.load(c.archived)
			d.strike(c.spared...)
			r, all := d.restore(), acked()
			var got int
			for entry, err := range d.dial().Read(deadline(t), client.Query{Fresh: true}) {
				check(t, err)
				if want, ok := all[entry.Position]; ok && want != string(entry.Payload) || int(entry.Position) != got {
					t.Fatalf("position %d is not what was acknowledged", got)
				}
				got++
			}
			if t.Logf("%d entries are kept, of %d acknowledged", got, len(all)); got != r.Next || got < leastKept {
				t.Errorf("read %d entries, and the era began at %d", got, r.Next)
			}
			d.run("after\n", "append").exits(cli.ExitDone).prints(fmt.Sprintln(r.Next))
		})
	}
}

const leastKept, mostSent = 500, 20_000

// load appends until the first entries are sure to survive, and goes on. The result ends that, and says what was acknowledged.
func (d disaster) load(archived bool) func() map[ledger.Position]string {
	c, acked, done := d.dial(), map[ledger.Position]string{}, make(chan struct{})
	ctx := deadline(d.t)
	w, err := c.NewWriter(ctx)
	check(d.t, err)
	go func() {
		defer close(done)
		for sent, err := 0, error(nil); err == nil && sent < mostSent; sent += 20 {
			time.Sleep(5 * time.Millisecond)
			for range 20 {
				payload := make([]byte, 4<<10)
				rand.Read(payload)
				err = w.Send(ctx, "", payload, func(r *ledger.Receipt, err error) {
					if err == nil {
						acked[r.Position] = string(payload)
					}
				})
			}
		}
	}()
	await(d.t, "the first entries are safe", func() bool {
		if archived {
			survivors, err := recovery.Open(deadline(d.t), c.Genesis(), nil, []string{d.options.Archive})
			if err != nil {
				return false // it has no marker yet
			}
			draft, err := survivors.Draft(deadline(d.t), false)
			return err == nil && draft.Base().End() >= leastKept
		}
		status, err := c.Status(deadline(d.t))
		return err == nil && status.NextPosition > 10*leastKept
	})
	return func() map[ledger.Position]string {
		_ = c.Close() // its cluster has gone
		<-done
		return acked
	}
}

func TestANewEraReplacesAStolenRoot(t *testing.T) {
	d, receipts := newDisaster(t, 3, false), t.TempDir()
	d.run("before\n", "append --receipts "+receipts).exits(cli.ExitDone)
	d.consortium("anchor").exits(cli.ExitDone)
	thief, err := d.Consortium().Reader()
	check(t, err)
	check(t, d.Down())

	var r restored
	nodes := []string{"n1", "n2", "n3", "n4"}
	keep := strings.Join([]string{d.node("n1").DataDir, d.node("n2").DataDir, d.node("n3").DataDir}, ",")
	d.consortium("recover", "--keep", keep, "--nodes", "n1,n2,n3", "--key", filepath.Join(d.options.Dir, "consortium", "root-key.pem")).
		exits(cli.ExitUsage, "not the recovery key")
	d.consortium("recover", "--json", "--keep", keep, "--nodes", "n1,n2,n3", "--new-root").decode(&r)
	for _, name := range nodes {
		check(t, setup.Deliver(d.Consortium().Issued(name), filepath.Dir(d.node(name).Config)))
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, r.Recovery).exits(cli.ExitDone)
	}
	check(t, setup.Deliver(d.Consortium().Issued("dev"), d.options.Dir))
	d.up()

	if c, err := client.Dial(deadline(t), thief, client.Options{Timeout: time.Second}); err == nil {
		t.Errorf("a key that the old root enrolled is still served (%v)", c.Close())
	}
	var added struct{ Name string }
	kestrel(t, "", "dev", "add", "--json", "--dir", d.options.Dir).decode(&added)
	d.run("", "member replace n1=n4 n2="+added.Name).exits(cli.ExitDone)
	d.run("after\n", "append --receipts "+receipts).exits(cli.ExitDone)
	d.consortium("anchor").exits(cli.ExitDone)
	d.run("anchored\n", "append --receipts "+receipts).exits(cli.ExitDone)
	d.run("", "read --raw --fresh --node "+added.Name).exits(cli.ExitDone).prints("before\nafter\nanchored\n")
	for i := range 3 {
		d.verify("--era", r.Recovery, filepath.Join(receipts, fmt.Sprintf("%d.json", i))).exits(cli.ExitDone)
	}
	audit := []string{"audit", "--genesis", d.GenesisPath(), filepath.Join(receipts, "0.json"), filepath.Join(receipts, "2.json")}
	kestrel(t, "", audit...).exits(cli.ExitFailed, "lacks charters")
	audit = append(audit, d.Consortium().LineagePath())
	if out := kestrel(t, "", append(audit, "--json")...).stdout; !strings.Contains(out, `"gaps":0`) || !strings.Contains(out, `"unjudged":0`) {
		t.Errorf("with the published lineage, the audit still lacks charters: %s", out)
	}
	kestrel(t, "", append(audit, d.node("n3").DataDir)...).exits(cli.ExitDone) // it has the headers after the first receipt
	var last ledger.Receipt
	data, err := os.ReadFile(filepath.Join(receipts, "2.json"))
	if check(t, errors.Join(err, json.Unmarshal(data, &last))); last.Lineage[0].Anchor == nil || last.Lineage[0].Round.Generation.Era() != 1 {
		t.Errorf("the last receipt's %d charters do not begin at the new era's anchor", len(last.Lineage))
	}
}

func TestANodeTakesItsSeatInAnEraOnlyOnce(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.run("first\n", "append").exits(cli.ExitDone)
	d.strike("n1", "n2", "n3")
	var r restored
	d.consortium("recover", "--json", "--keep", d.node("n1").DataDir, "--nodes", "n1,n2,n4").decode(&r)
	for _, want := range []bool{true, false} {
		var outcome struct{ Seated bool }
		kestrel(t, "", "node", "recover", "--json", "--config", d.node("n4").Config, r.Recovery).decode(&outcome)
		if check(t, os.RemoveAll(d.node("n4").DataDir)); outcome.Seated != want {
			t.Errorf("seated is %v", outcome.Seated)
		}
	}
	var plan recovery.Plan
	data, err := os.ReadFile(r.Recovery)
	check(t, errors.Join(err, ledger.Unmarshal(data, &plan)))
	plan.Recovery.Changes = append(plan.Recovery.Changes, state.Change{Kind: state.Revoke, Node: ledger.Key{1}})
	check(t, os.WriteFile(r.Recovery, ledger.Marshal(&plan), 0o600))
	kestrel(t, "", "node", "recover", "--config", d.node("n2").Config, r.Recovery).exits(cli.ExitFailed, "not those that the recovery key signed")
}

func TestEntriesThatNoDiskHasAreDeclaredLost(t *testing.T) {
	d := newDisaster(t, 3, false)
	large := make([]byte, 256<<10) // too large to ride in its block
	rand.Read(large)
	d.run("first\n"+hex.EncodeToString(large)+"\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --from 2 --node n2").exits(cli.ExitDone)
	check(t, d.Down())
	d.strike("n2")
	check(t, os.RemoveAll(filepath.Join(d.node("n2").DataDir, "packs")))

	var r restored
	sign := []string{"--json", "--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3"}
	if d.consortium("recover", append(sign, "--dry-run")...).decode(&r); r.Next > 1 {
		t.Fatalf("a whole log ends at position %d", r.Next)
	}
	d.consortium("recover", append(sign, "--give-up", "0")...).exits(cli.ExitFailed, "the log would go back")
	d.consortium("recover", append(sign, "--declare-lost")...).decode(&r)
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, r.Recovery).exits(cli.ExitDone)
	}
	d.up()
	d.run("third\n", "append").exits(cli.ExitDone).prints("2\n")
	d.run("", "read --from 1").exits(cli.ExitFailed, "before position 2 have been discarded")
	d.run("", "read --raw --fresh --from 2 --node n1").exits(cli.ExitDone).prints("third\n")
}

// loseTheSecondOfThree archives three entries of one writer and key, destroys every disk, and takes some kinds of the second entry's objects from both stores.
func loseTheSecondOfThree(t *testing.T, kinds ...string) (disaster, [3]ledger.Receipt) {
	d := newDisaster(t, 3, true)
	return d, d.loseTheSecondOfThree(kinds...)
}

func (d disaster) loseTheSecondOfThree(kinds ...string) (kept [3]ledger.Receipt) {
	t, receipts := d.t, d.t.TempDir()
	operator := d.dial()
	for i, order := range []string{"kept\n", "lost\n", "saved\n"} { // each gets a segment of its own
		appended := d.run(order, "append --key anna --writer ward@0 --first-seq "+fmt.Sprint(i+1)+" --receipts "+receipts).exits(cli.ExitDone)
		data, err := os.ReadFile(filepath.Join(receipts, strings.TrimSpace(appended.stdout)+".json"))
		check(t, errors.Join(err, json.Unmarshal(data, &kept[i])))
		await(t, "the log has recorded that the entry is archived", func() bool {
			status, err := operator.Status(deadline(t))
			return err == nil && status.Archive != nil && status.Archive.KeepFrom > kept[i].Commit.Proposals[0].Height
		})
	}
	check(t, operator.Close())
	d.strike()
	lost := kept[1].Commit.Proposals[0].Height
	first, second := strings.TrimPrefix(d.options.Archive, "file://"), d.OwnStoreDir()
	for _, kind := range slices.Concat(under(first, kinds), under(second, kinds)) {
		paths, err := filepath.Glob(kind + "/*/*/*/[0-9]*")
		check(t, err)
		for _, path := range paths {
			var low, thousands, high ledger.Height
			_, err := fmt.Sscanf(filepath.Base(filepath.Dir(path))+"-"+filepath.Base(path), "%d-%d-%d-", &thousands, &high, &low)
			if check(t, err); low <= lost && lost <= 1000*thousands+high {
				check(t, os.Remove(path))
			}
		}
	}
	return kept
}

func under(store string, kinds []string) (folders []string) {
	for _, kind := range kinds {
		folders = append(folders, store+"/*/"+kind)
	}
	return folders
}

func TestEntriesBeyondALostSegmentAreListedAfterARestore(t *testing.T) {
	slowtest.Mark(t)
	d, kept := loseTheSecondOfThree(t, "outlines", "bodies")
	r := d.restore()
	if r.Next != 1 || r.Saved == "" {
		t.Fatalf("the restore is %+v", r)
	}
	orphans := filepath.Join(t.TempDir(), "orphans")
	d.run("", "orphans --out "+orphans+" "+r.Saved).exits(cli.ExitFailed, "no source has the abandoned block") // the second order is on no list
	var orphan recovery.Orphan
	data, err := os.ReadFile(filepath.Join(orphans, kept[2].Entry.Origin+".jsonl"))
	if check(t, errors.Join(err, json.Unmarshal(data, &orphan))); string(orphan.Payload) != "saved" || orphan.Fate != recovery.Lost {
		t.Errorf("the orphans are %s", data)
	}
}

func TestDevRestoreNamesTheFoldersThatNodesSaved(t *testing.T) {
	d := newDisaster(t, 1, false)
	d.run("kept\n", "append").exits(cli.ExitDone)
	check(t, d.Down())
	genesis, err := config.ReadGenesis(d.GenesisPath())
	check(t, err)
	dir := d.node("n1").DataDir
	store, _, err := blockstore.Open(dir, blockstore.Options{Log: genesis.ID(), SegmentBytes: 1 << 20})
	check(t, err)
	pending := new(ledger.Block) // as a crash leaves one
	pending.Height = store.Inventory().Top.Height + 1
	pending.Count = 1
	store.Write([]chain.Write{{Block: pending}}, nil)
	check(t, store.Close())
	said := kestrel(t, "", "dev", "restore", "--give-up-pending", "--dir", d.options.Dir).exits(cli.ExitDone).stdout
	if !strings.Contains(said, givenup.Path(dir, 1)) {
		t.Errorf("it says:\n%s", said)
	}
}
