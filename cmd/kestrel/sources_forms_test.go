package main

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/auditwatch"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func saveBytes(t *testing.T, path string, data []byte) string {
	check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	check(t, os.WriteFile(path, data, 0o600))
	return path
}

// archiveFolder returns a folder with an archive of a log, in one segment for each block.
func archiveFolder(t *testing.T, l *ledgertest.Log) string {
	dir := t.TempDir()
	a, err := archive.Open("file://"+dir, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), ledger.Hash{1}))
	for h := ledger.Height(1); h <= l.Head().Height; h++ {
		_, err = a.Put(t.Context(), ledger.Hash{1}, l.Lineage, archive.Spans{*l.Span(h, h)})
		check(t, err)
	}
	return dir
}

// dataFolder returns that of a node which has committed the whole of a log.
func dataFolder(t *testing.T, l *ledgertest.Log) string {
	dir := filepath.Join(t.TempDir(), "data")
	s, _, err := blockstore.Open(dir, blockstore.Options{Log: l.ID, SegmentBytes: disk.SegmentBytesFor(1)})
	check(t, err)
	check(t, s.FillCharters(l.Charters...))
	span := l.Span(1, l.Head().Height)
	var writes []chain.Write
	for _, b := range span.Blocks {
		writes = append(writes, chain.Write{Block: b})
	}
	synced := make(chan struct{})
	s.Write(append(writes, chain.Write{Commit: span}), func() { close(synced) })
	<-synced
	check(t, s.Close())
	return dir
}

// registrarFolder returns a log's, in which no one is enrolled, and its genesis file.
func registrarFolder(t *testing.T, l *ledgertest.Log) (dir, genesis string) {
	dir = t.TempDir()
	authority, err := enrol.NewAuthority("test", l.Root)
	check(t, err)
	saveBytes(t, dir+"/root.pem", enrol.EncodeCertificate(authority.Root))
	saveBytes(t, dir+"/root-key.pem", enrol.EncodeKey(l.Root))
	check(t, os.Mkdir(dir+"/issued", 0o700))
	return dir, saveJSON(t, dir+"/genesis.json", l.Genesis)
}

// formsOfEvidence returns sources that each prove a log's last block committed.
func formsOfEvidence(t *testing.T, l *ledgertest.Log, genesis string) map[string]string {
	head := l.Head()
	receipt := l.Receipt(head.End() - 1)
	exhibit := audit.Exhibit(l.Lineage, &receipt.Commit)
	forms := map[string]string{
		"a receipt":           saveJSON(t, t.TempDir()+"/1.json", receipt),
		"a kept folder":       filepath.Dir(saveBytes(t, t.TempDir()+"/profile.toml.kept/1.evidence", exhibit)),
		"a data folder":       dataFolder(t, l),
		"an archive":          "file://" + archiveFolder(t, l),
		"an archive's folder": archiveFolder(t, l),
		"an archive's inside": filepath.Join(archiveFolder(t, l), hex.EncodeToString(l.ID[:])),
	}
	for _, name := range []string{"a data folder", "an archive"} {
		forms["an export of "+name] = t.TempDir() + "/exported"
		kestrel(t, "", "evidence", "export", "--genesis", genesis, "--out", forms["an export of "+name], forms[name]).exits(cli.ExitDone)
	}
	gathered := filepath.Dir(saveJSON(t, t.TempDir()+"/1.json", receipt))
	saveBytes(t, gathered+"/evidence/lineage.evidence", audit.AppendRecord(nil, audit.Record{Charter: l.Charters[0]}))
	forms["a receipt beside a lineage"] = gathered
	forms["a receipt in a data folder"] = dataFolder(t, ledgertest.New(1, 3, 0))
	saveJSON(t, forms["a receipt in a data folder"]+"/receipts/1.json", receipt)
	return forms
}

func TestEveryFormOfEvidenceGivesEachToolTheSameVerdict(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("shared")
	stale, other := l.Fork(), l.Fork()
	l.Append("take 5 mg")
	other.Append("take 50 mg")
	registrar, genesis := registrarFolder(t, l)
	rival, survivor := saveJSON(t, t.TempDir()+"/1.json", other.Receipt(1)), "file://"+archiveFolder(t, stale)

	for name, source := range formsOfEvidence(t, l, genesis) {
		t.Run(name, func(t *testing.T) {
			exported := t.TempDir() + "/again.evidence"
			kestrel(t, "", "evidence", "export", "--genesis", genesis, "--out", exported, source).exits(cli.ExitDone)
			kestrel(t, "", "audit", "--genesis", genesis, rival, source).exits(cli.ExitFork, "has forked")
			kestrel(t, "", "audit", "--genesis", genesis, rival, exported).exits(cli.ExitFork, "has forked")

			var weighed struct {
				KnownLost int `json:"known_lost"`
			}
			kestrel(t, "", "consortium", "recover", "--json", "--dry-run", "--dir", registrar, "--archive", survivor,
				"--nodes", "n1", "--despite", "n1,n2,n3", "--evidence", source).decode(&weighed)
			if weighed.KnownLost != 1 {
				t.Errorf("a recovery knows of %d lost entries", weighed.KnownLost)
			}

			o := kestrel(t, "", "orphans", "--genesis", genesis, "--out", t.TempDir()+"/lists", source)
			listed, named := o.code != cli.ExitUsage && strings.Contains(o.stdout, "unknown"), strings.Contains(o.stderr, "no source has")
			if !listed && (o.code != cli.ExitFailed || !named) {
				t.Errorf("orphans neither lists the entry nor names its block: exit code %d\n%s%s", o.code, o.stdout, o.stderr)
			}
		})
	}
}

func TestARecoverySaysThatAnArchiveWhichIsOnlyABackupWasLeftOut(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	info := l.Genesis.Founders[0].NodeInfo()
	info.HasArchive = true
	l.Change(l.Admission(info, l.Member(info.Enrolment.Key).Private))
	registrar, _ := registrarFolder(t, l)
	var said struct {
		LeftOut bool `json:"archive_left_out"`
	}
	kestrel(t, "", "consortium", "recover", "--json", "--dry-run", "--dir", registrar, "--keep", dataFolder(t, l), "--nodes", "n1", "--despite", "n1,n2,n3").decode(&said)
	if !said.LeftOut {
		t.Error("it does not say so")
	}
}

func TestAnArchiveOfAnotherBranchFailsAReceipt(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	other := l.Fork()
	l.Append("take 5 mg")
	other.Append("take 50 mg")
	read := func(receipt *ledger.Receipt) outcome {
		return kestrel(t, "", "archive", "read", "--genesis", saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis),
			"--receipt", saveJSON(t, t.TempDir()+"/0.json", receipt), "file://"+archiveFolder(t, l))
	}
	read(l.Receipt(0)).exits(cli.ExitDone)
	read(other.Receipt(0)).exits(cli.ExitFailed, "different branches")
}

func TestAnAuditRefusesASourceThatGivesNothing(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("order")
	genesis, receipt := saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis), saveJSON(t, t.TempDir()+"/0.json", l.Receipt(0))
	kestrel(t, "", "audit", "--genesis", genesis, receipt, t.TempDir()).exits(cli.ExitUsage, "holds no evidence")
	dir := archiveFolder(t, l)
	check(t, os.Rename(filepath.Join(dir, hex.EncodeToString(l.ID[:])), dir+"/renamed"))
	saveJSON(t, dir+"/0.json", l.Receipt(0))
	kestrel(t, "", "audit", "--genesis", genesis, dir).exits(cli.ExitUsage, "an archive's objects")
}

func TestAFolderThatHasLostItsHeadersHidesNoFork(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	other := l.Fork()
	l.Append("take 5 mg")
	other.Append("take 50 mg")
	genesis, receipt := saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis), saveJSON(t, t.TempDir()+"/0.json", other.Receipt(0))
	dir := dataFolder(t, l)
	check(t, os.RemoveAll(dir+"/evidence"))
	kestrel(t, "", "audit", "--genesis", genesis, dir, receipt).exits(cli.ExitFork, "has forked")
	check(t, os.RemoveAll(dir+"/segments"))
	kestrel(t, "", "audit", "--genesis", genesis, dir, receipt).exits(cli.ExitUsage, "whose header it has lost")
}

func TestAnAuditOfAProofFindsTheForkThatItHolds(t *testing.T) {
	withFork := 0
	for _, attack := range ledgertest.Attacks(1) {
		verdict := (&audit.Conflict{&attack.Receipts[0].Commit, &attack.Receipts[1].Commit}).Verdict(attack.Left.Lineage)
		if verdict[0].Fork == nil {
			continue
		}
		withFork++
		genesis, proof := saveJSON(t, t.TempDir()+"/genesis.json", attack.Left.Genesis), saveJSON(t, t.TempDir()+"/proof.json", verdict)
		exported := t.TempDir() + "/proof.evidence"
		kestrel(t, "", "audit", "--genesis", genesis, proof).exits(cli.ExitFork, "has forked")
		kestrel(t, "", "evidence", "export", "--genesis", genesis, "--out", exported, proof).exits(cli.ExitDone)
		kestrel(t, "", "audit", "--genesis", genesis, exported).exits(cli.ExitFork, "has forked")
	}
	if withFork == 0 {
		t.Error("no proof holds a fork")
	}
}

func TestRotInTheArchiveLeavesAnAuditUndecidedUnlessASoundCopyStandsIn(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	other := l.Fork()
	l.Append("take 5 mg")
	other.Append("take 50 mg")
	genesis, receipt := saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis), saveJSON(t, t.TempDir()+"/0.json", other.Receipt(0))
	for name, rot := range map[string]func([]byte) []byte{
		"a flipped bit": func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
		"a lost end":    func(data []byte) []byte { return data[:len(data)-1] },
	} {
		dir := archiveFolder(t, l)
		objects, err := filepath.Glob(dir + "/*/evidence/*/*/*/002-*")
		check(t, err)
		data, err := os.ReadFile(objects[0])
		check(t, err)
		check(t, os.Remove(objects[0]))
		saveBytes(t, objects[0], rot(data))
		kestrel(t, "", "audit", "--genesis", genesis, dir).exits(cli.ExitDone) // the outlines have the same block

		check(t, os.RemoveAll(filepath.Join(dir, hex.EncodeToString(l.ID[:]), "outlines")))
		a, err := archive.Open("file://"+dir, l.ID)
		check(t, err)
		_, err = a.Put(t.Context(), ledger.Hash{1}, l.Lineage, archive.Spans{*other.Span(2, 2)}) // a rival stands in for nothing
		check(t, err)
		if o := kestrel(t, "", "audit", "--genesis", genesis, "file://"+dir, receipt); o.code != cli.ExitFailed || !strings.HasPrefix(o.stdout, "NOT DECIDED") {
			t.Errorf("with %s: exit code %d\n%s%s", name, o.code, o.stdout, o.stderr)
		}
	}
}

func TestTheExportOfADamagedSourceIsNoCleanerThanTheSource(t *testing.T) {
	attack, dir := ledgertest.Attacks(1)[2], t.TempDir()
	genesis, left := saveJSON(t, dir+"/genesis.json", attack.Left.Genesis), saveJSON(t, dir+"/1.json", attack.Receipts[0])
	damaged := audit.Exhibit(attack.Right.Lineage, &attack.Receipts[1].Commit)
	damaged[len(damaged)-10] ^= 1
	kestrel(t, "", "evidence", "export", "--genesis", genesis, "--out", dir+"/out.evidence", saveBytes(t, dir+"/in.evidence", damaged[len(damaged)-100:])).
		exits(cli.ExitFailed, "damaged")
	kestrel(t, "", "audit", "--genesis", genesis, left, dir+"/out.evidence").exits(cli.ExitFailed, "damaged")
}

func TestNoOutputOfAnAuditOrAnExportSpoilsAKey(t *testing.T) {
	attack, dir := ledgertest.Attacks(1)[0], t.TempDir()
	genesis, key := saveJSON(t, t.TempDir()+"/genesis.json", attack.Left.Genesis), enrol.EncodeKey(enrol.NewKey())
	saveJSON(t, dir+"/north.json", attack.Receipts[0])
	saveJSON(t, dir+"/south.json", attack.Receipts[1])
	path := saveBytes(t, t.TempDir()+"/key.pem", key)
	kestrel(t, "", "audit", "--genesis", genesis, "--out", path, dir).exits(cli.ExitUsage, "is no proof")
	kestrel(t, "", "evidence", "export", "--genesis", genesis, "--out", path, dir).exits(cli.ExitUsage, "is no evidence bundle")
	if after, _ := os.ReadFile(path); !bytes.Equal(after, key) {
		t.Error("the key has changed")
	}
}

func TestAForkGivesItsExitCodeThoughItsProofCannotBeSaved(t *testing.T) {
	attack, dir := ledgertest.Attacks(1)[0], t.TempDir()
	saveJSON(t, dir+"/north.json", attack.Receipts[0])
	saveJSON(t, dir+"/south.json", attack.Receipts[1])
	kestrel(t, "", "audit", "--genesis", saveJSON(t, t.TempDir()+"/genesis.json", attack.Left.Genesis), "--out", dir+"/missing/proof.json", dir).
		exits(cli.ExitFork, "the proof was not saved")
}

func TestANodesHeadersAloneHideNoFork(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	other := l.Fork()
	l.Append("take 5 mg")
	other.Append("take 50 mg")
	genesis, receipt := saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis), saveJSON(t, t.TempDir()+"/0.json", other.Receipt(0))
	sent := t.TempDir()
	check(t, os.Rename(dataFolder(t, l)+"/evidence", sent+"/evidence"))
	kestrel(t, "", "audit", "--genesis", genesis, sent, receipt).exits(cli.ExitFork, "proof of an offence")
	kestrel(t, "", "audit", "--genesis", genesis, sent+"/evidence", receipt).exits(cli.ExitUsage, "a node's headers")
	check(t, os.Rename(sent+"/evidence", sent+"/renamed"))
	kestrel(t, "", "audit", "--genesis", genesis, sent, receipt).exits(cli.ExitUsage, "a node's headers")
}

// dryRecovery returns a function that drafts a recovery from an archive of a log as it stands.
func dryRecovery(t *testing.T, l *ledgertest.Log) func(args ...string) outcome {
	registrar, _ := registrarFolder(t, l)
	survivor := "file://" + archiveFolder(t, l)
	return func(args ...string) outcome {
		return kestrel(t, "", append([]string{
			"consortium", "recover", "--json", "--dry-run", "--dir", registrar, "--archive", survivor, "--nodes", "n1", "--despite", "n1,n2,n3",
		}, args...)...)
	}
}

func TestARecoveryRefusesAnEmptyKeptFolder(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("kept")
	draft := dryRecovery(t, l)
	for _, name := range []string{"profile.toml.kept", "kept", "kept/ward"} {
		empty := filepath.Join(t.TempDir(), name)
		check(t, os.MkdirAll(empty, 0o700))
		draft("--evidence", empty).exits(cli.ExitUsage, "holds no evidence")
	}
}

func TestARecoveryGoesPastDamagedEvidenceOnlyByChoice(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("kept")
	draft := dryRecovery(t, l)
	l.Append("proved")
	bundle := audit.Exhibit(l.Lineage, &l.Receipt(1).Commit)
	l.Append("rotten")
	bundle = audit.AppendRecord(bundle, audit.Record{Commit: &l.Receipt(2).Commit})
	bundle[len(bundle)-10] ^= 1
	path := saveBytes(t, t.TempDir()+"/1.evidence", bundle)
	draft("--evidence", path).exits(cli.ExitFailed, "may have been a commit", "--declare-lost")
	var weighed struct {
		KnownLost int `json:"known_lost"`
	}
	if draft("--evidence", path, "--declare-lost").decode(&weighed); weighed.KnownLost != 1 {
		t.Errorf("the sound records prove %d lost entries", weighed.KnownLost)
	}
}

func TestOrphansTakesNoWatchersAlarmForADamagedReceipt(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("order")
	genesis, alarm := saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis), t.TempDir()
	saveBytes(t, alarm+"/branch.evidence", audit.Exhibit(l.Lineage, &l.Receipt(0).Commit))
	saveJSON(t, alarm+"/alarm.json", auditwatch.Alarm{Recovered: true})
	kestrel(t, "", "orphans", "--genesis", genesis, "--out", t.TempDir()+"/lists", dataFolder(t, l), alarm).exits(cli.ExitDone)
}

func TestTargetsReplacesNoOtherKindOfFile(t *testing.T) {
	for _, text := range []string{string(enrol.EncodeKey(enrol.NewKey())), `{"name":"log"}`, `[{"name":"n1"}]`} {
		kestrel(t, "", "targets", "--out", saveBytes(t, t.TempDir()+"/file", []byte(text))).exits(cli.ExitUsage, "is no list of targets")
	}
}
