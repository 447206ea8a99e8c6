package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

type auditResult struct {
	Fork, Valid  bool
	Position     ledger.Position
	NextPosition ledger.Position `json:"next_position"`
	Rejected     int
	Named        []audit.Finding
}

func (o outcome) audited() (r auditResult, named []string) {
	o.t.Helper()
	check(o.t, json.Unmarshal([]byte(o.stdout), &r))
	for _, f := range r.Named {
		named = append(named, fmt.Sprintf("%s: %s", f.Node, f.Offence))
	}
	return r, named
}

func saveJSON(t *testing.T, path string, v any) string {
	data, err := json.Marshal(v)
	check(t, err)
	check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	check(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestAuditProvesEachOffenceFromTwoReceipts(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		dir := t.TempDir()
		genesis, proof := saveJSON(t, dir+"/genesis.json", attack.Left.Genesis), dir+"/proof.json"
		left := saveJSON(t, dir+"/north/1.json", attack.Receipts[0])
		saveJSON(t, dir+"/south/1.json", attack.Receipts[1])

		if o := kestrel(t, "", "audit", "--genesis", genesis, "--out", proof, left).exits(cli.ExitDone); !strings.HasPrefix(o.stdout, "No fork") {
			t.Errorf("%s: one side alone gives %q", attack.Name, o.stdout)
		}
		found, named := kestrel(t, "", "audit", "--json", "--genesis", genesis, "--out", proof, dir).exits(cli.ExitFork).audited()
		verified, proved := kestrel(t, "", "verify", "--json", "--genesis", genesis, proof).exits(cli.ExitDone).audited()
		if !found.Fork || found.Position != 1 || !verified.Valid || !slices.Equal(named, attack.Culprits) || !slices.Equal(proved, named) {
			t.Errorf("%s: found %+v and verified %+v", attack.Name, found, verified)
		}

		file, err := os.ReadFile(proof)
		check(t, err)
		check(t, os.WriteFile(proof, []byte(strings.Replace(string(file), `"name":"`, `"name":"x`, 1)), 0o600))
		kestrel(t, "", "verify", "--genesis", genesis, proof).exits(cli.ExitFailed, "no proof of").prints("NOT VALID\n")
	}
}

func TestAuditMixesSourcesAndGoesOnPastBadOnes(t *testing.T) {
	attack, dir := ledgertest.Attacks(1)[2], t.TempDir()
	l, genesis := attack.Right, saveJSON(t, dir+"/genesis.json", attack.Left.Genesis)
	archived, err := archive.Open("file://"+dir+"/archive", l.ID)
	check(t, err)
	marker := ledger.Hash{1}
	check(t, archived.Mark(t.Context(), marker))
	_, err = archived.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(1, 4)})
	check(t, err)
	bundle := dir + "/north.evidence"
	kestrel(t, "", "evidence", "export", "--genesis", genesis, "--out", bundle, saveJSON(t, dir+"/1.json", attack.Receipts[0]), bundle).exits(cli.ExitDone)
	attack.Receipts[0].Entry.Payload = []byte("take 500 mg")
	doctored := saveJSON(t, dir+"/1.json", attack.Receipts[0])
	foreign := saveJSON(t, dir+"/other.json", ledgertest.Attacks(2)[0].Receipts[0])

	run := func(sources ...string) outcome {
		return kestrel(t, "", append([]string{"audit", "--genesis", genesis}, sources...)...)
	}
	run(bundle, doctored).exits(cli.ExitUsage, "not the one that was signed for")
	run(bundle, dir+"/missing").exits(cli.ExitUsage, "missing")
	run(genesis).exits(cli.ExitUsage, "neither a receipt nor")
	run(foreign).exits(cli.ExitUsage, "no committed block")
	run(bundle, "file://"+dir+"/archive").exits(cli.ExitFork)
	run("--from-block", "3", "--to-block", "4", bundle, dir+"/archive").exits(cli.ExitFork)
	run("--from-block", "4", bundle, dir+"/archive").exits(cli.ExitDone)
	run("--to-block", "3", bundle, dir+"/archive").exits(cli.ExitFork, "shows no fork")
	if o := run(dir+"/missing", dir).exits(cli.ExitFork, "could not read"); !strings.Contains(o.stdout, "hidden vote: n2 of hospital-n2 voted for") {
		t.Errorf("printed %q", o.stdout)
	}
}

func TestAnAuditThatLeftACommitAsideNeverSaysThatThereIsNoFork(t *testing.T) {
	attack, dir := ledgertest.Attacks(1)[2], t.TempDir()
	genesis, left := saveJSON(t, dir+"/genesis.json", attack.Left.Genesis), saveJSON(t, dir+"/1.json", attack.Receipts[0])
	other := &attack.Receipts[1].Commit
	damaged := audit.Exhibit(attack.Right.Lineage, other)
	damaged[len(damaged)-10] ^= 1
	for name, bundle := range map[string][]byte{"bare": audit.AppendRecord(nil, audit.Record{Commit: other}), "damaged": damaged} {
		path := filepath.Join(dir, name+audit.BundleSuffix)
		check(t, os.WriteFile(path, bundle, 0o600))
		if o := kestrel(t, "", "audit", "--genesis", genesis, left, path); !strings.HasPrefix(o.stdout, "NOT DECIDED") || o.code == cli.ExitDone {
			t.Errorf("a %s commit gives exit code %d and %q", name, o.code, o.stdout)
		}
		if o := kestrel(t, "", "audit", "--json", "--genesis", genesis, left, path); !strings.Contains(o.stdout, `"fork":null`) {
			t.Errorf("a %s commit gives %s", name, o.stdout)
		}
	}
}

func TestAnAuditThatLacksHeadersIsUndecidedAndSaysWhatToAdd(t *testing.T) {
	l, dir := ledgertest.New(1, 3, 2), t.TempDir()
	lost := l.Fork()
	lost.Append("lost")
	l.Append("kept")
	receipts := map[*ledger.Receipt]int{l.Receipt(0): cli.ExitDone, lost.Receipt(0): cli.ExitFork}
	for range 9 {
		l.Append("kept")
	}
	l.Open(l.ByYield(l.Seat(1), l.Charter().Acceptors))
	l.Append("kept")
	genesis, last := saveJSON(t, dir+"/genesis.json", l.Genesis), saveJSON(t, dir+"/last.json", l.Receipt(10))
	whole := dir + "/whole" + audit.BundleSuffix
	check(t, os.WriteFile(whole, audit.Exhibit(l.Lineage, l.Commit(1, 5), l.Commit(6, l.Head().Height)), 0o600))
	run := func(args ...string) outcome {
		return kestrel(t, "", append([]string{"audit", "--genesis", genesis}, args...)...)
	}
	for receipt, code := range receipts {
		first := saveJSON(t, dir+"/first.json", receipt)
		if o := run(first, last).exits(cli.ExitFailed, "lacks headers"); !strings.HasPrefix(o.stdout, "NOT DECIDED") || !strings.Contains(o.stdout, "and 11. Add a node") {
			t.Errorf("printed %q", o.stdout)
		}
		if o := run("--json", first, last); !strings.Contains(o.stdout, `"fork":null`) || !strings.Contains(o.stdout, `"breaks":1`) {
			t.Errorf("printed %s", o.stdout)
		}
		run(first, last, whole).exits(code)
		run("--to-block", "5", first, last, whole).exits(code)
		run("--quick", "--to-block", "5", first, last).exits(cli.ExitUsage, "--quick")
		run("--quick", "--from-block", "5", first, whole).exits(cli.ExitUsage, "--quick")
	}
}

func TestAnAuditWithAProfileFetchesTheChartersAndHeadersThatItLacks(t *testing.T) {
	home, dir := t.TempDir(), t.TempDir()
	c := startClusterWith(t, dev.Options{Dir: home, Acceptors: 3, Spares: 2, DieWithParent: true})
	c.run("a\n", "append --receipts "+dir).exits(cli.ExitDone)
	for range 5 { // blocks of which the audit has no receipt
		c.run("other\n", "append").exits(cli.ExitDone)
	}
	c.run("", "member replace n1=n4").exits(cli.ExitDone)
	c.run("", "member replace n2=n5").exits(cli.ExitDone)
	kestrel(t, "", "consortium", "anchor", "--dir", filepath.Join(home, "consortium")).exits(cli.ExitDone)
	args := "audit --json --genesis " + c.GenesisPath() + " " + dir
	c.run("b\n", "append --receipts "+dir+"/later").exits(cli.ExitDone)
	if o := kestrel(t, "", strings.Fields(args)...); !strings.Contains(o.stdout, `"gaps":1`) {
		t.Fatalf("with no profile, it printed %s", o.stdout)
	}
	c.run("", args).exits(cli.ExitDone)
}

func TestTheEvidenceOfAReadFarBelowTheHeadIsDecided(t *testing.T) {
	c, evidence := startCluster(t, 3, 0), t.TempDir()+"/reader.evidence"
	for range 8 {
		c.run("order\n", "append").exits(cli.ExitDone)
	}
	c.run("", "read --fresh --limit 1 --evidence "+evidence).exits(cli.ExitDone)
	kestrel(t, "", "audit", "--genesis", c.GenesisPath(), evidence).exits(cli.ExitDone)
}

func TestAuditReadsWhatANodeHasKept(t *testing.T) {
	c := startCluster(t, 3, 0)
	n2, err := c.Node("n2")
	check(t, err)
	foreign := audit.AppendRecord(nil, audit.Record{Commit: &ledgertest.Attacks(1)[0].Receipts[0].Commit})
	check(t, os.WriteFile(filepath.Join(n2.DataDir, kept.NodeFolder, "old"+audit.BundleSuffix), foreign, 0o600))
	if o := c.run("", "audit --json --genesis "+c.GenesisPath()+" "+n2.DataDir); !strings.Contains(o.stdout, `"unjudged":1`) {
		t.Errorf("printed %s", o.stdout)
	}
}

func TestAuditOfAnHonestClusterNamesNoOne(t *testing.T) {
	c, dir := startCluster(t, 3, 1), t.TempDir()
	c.run("a\nb\n", "append --receipts "+dir+"/receipts").exits(cli.ExitDone)
	c.run("", "member replace n1=n4").exits(cli.ExitDone)
	c.run("c\n", "append").exits(cli.ExitDone)
	c.run("", "read --fresh --raw --node n2 --evidence "+dir+"/reader.evidence").exits(cli.ExitDone).prints("a\nb\nc\n")
	c.run("", "read --fresh --evidence /dev/full").exits(cli.ExitFailed, "evidence could not be saved").prints("")
	n2, err := c.Node("n2")
	check(t, err)

	clean := func(sources string) (whole bool) {
		r, named := c.run("", "audit --json --genesis "+c.GenesisPath()+" "+sources).exits(cli.ExitDone).audited()
		if r.Fork || named != nil || r.Rejected > 0 {
			t.Fatalf("%s: %+v", sources, r)
		}
		return r.NextPosition == 3
	}
	for ctx := deadline(t); !clean("node:n2"); { // a commit reaches the disk a moment after its readers
		check(t, ctx.Err())
	}
	c.run("", "evidence export --node n2 --out "+dir+"/n2.evidence").exits(cli.ExitDone)
	for _, source := range []string{dir + "/reader.evidence", dir + "/n2.evidence", n2.DataDir, n2.ClientURL, dir + " node:n1 node:n3 node:n4"} {
		if !clean(source) {
			t.Errorf("%s does not show all three entries", source)
		}
	}
	c.run("", "audit --genesis "+c.GenesisPath()+" node:n9").exits(cli.ExitUsage, "no member")
	check(t, c.Kill("n3"))
	c.run("", "audit --genesis "+c.GenesisPath()+" node:n2 node:n3").exits(cli.ExitLater, "n3")
}
