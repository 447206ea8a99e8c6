package auditwatch

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// The files of an alarm's folder. The alarm's own is written last.
const (
	branchFile = "branch" + audit.BundleSuffix
	proofFile  = "proof.json"
	untoldFile = "untold" // is empty, and is there until the alarm has been passed on
	alarmFile  = "alarm.json"
)

// IsAlarm reports whether a file is an alarm's own, which holds no evidence. That lies beside it.
func IsAlarm(path string) bool {
	if filepath.Base(path) != alarmFile {
		return false
	}
	_, err := os.Stat(filepath.Join(filepath.Dir(path), branchFile))
	return err == nil
}

// An Alarm is two committed histories, of which the copy holds the evidence.
type Alarm struct {
	// Recovered says that the recovery key has given up one of the two. Nobody need have lied: a restore may lose the log's end.
	Recovered bool            `json:"recovered"`
	Era       uint64          `json:"era"`      // in which they part
	Height    ledger.Height   `json:"height"`   // they part at this block, or before it
	Position  ledger.Position `json:"position"` // where that block starts
	Named     []audit.Finding `json:"named"`
	Found     time.Time       `json:"found"`

	Dir   string `json:"dir,omitempty"`   // the alarm's folder
	Proof string `json:"proof,omitempty"` // the proof's file, if anyone is named

	told     bool // by this process
	passedOn bool // by an earlier one
}

// raise judges and saves a conflict between a block of the copy and another branch. It drops one that adds nothing to its era's alarms.
func (w *Watcher) raise(ours *ledger.Proposal, branch *ledger.Commit) {
	w.pages.flush() // an alarm rests on the copy
	theirs := lastOf(branch)
	report := w.judge(branch, ours.Height, theirs.Height)
	a := &Alarm{Era: min(eraOf(ours), eraOf(theirs)), Height: ours.Height, Position: ours.First, Found: time.Now().UTC()}
	a.Recovered = a.Era < w.lineage.Latest()
	verdict := report.VerdictOn(a.Era)
	a.Named = audit.Findings(verdict)
	for _, fork := range report.Forks {
		if fork.Era == a.Era {
			a.Height, a.Position = fork.Height, fork.Position
		}
	}
	if r := w.lineage.Overrider(&ours.Header); r != nil && r.Base.Height < a.Height { // the copy may have no block of the new era yet
		a.Height, a.Position = r.Base.Height+1, min(a.Position, r.End)
	}
	if slices.ContainsFunc(w.alarms, func(earlier *Alarm) bool { return earlier.covers(a) }) {
		return
	}
	name := fmt.Sprintf("era-%d-%v", a.Era, ledger.Hash(sha256.Sum256(fmt.Append(nil, theirs.Hash(), a.Named, a.Position))))
	w.err = cmp.Or(w.err, w.save(a, filepath.Join(alarmsFolder, name), branch, verdict))
	w.adopt(a, name)
}

// judge audits a branch with the pages around some heights, and those of the copy's head.
func (w *Watcher) judge(branch *ledger.Commit, heights ...ledger.Height) *audit.Report {
	if len(w.runs) > 0 {
		heights = append(heights, w.runs[len(w.runs)-1].high.Height)
	}
	var firsts []ledger.Height
	for _, h := range heights {
		firsts = append(firsts, pageOf(max(h, pageBlocks)-pageBlocks), pageOf(h), pageOf(h+pageBlocks))
	}
	slices.Sort(firsts)
	auditor := audit.New(w.lineage.Branch())
	auditor.AddCommit(branch)
	for _, first := range slices.Compact(firsts) {
		for _, r := range w.pages.records(first) {
			auditor.AddRecord(r)
		}
	}
	return auditor.Report()
}

// covers reports whether a later alarm names no new culprit, and tells of no recovery that has gone back further.
func (a *Alarm) covers(later *Alarm) bool {
	isNew := func(f audit.Finding) bool {
		return !slices.ContainsFunc(a.Named, func(old audit.Finding) bool { return old.Key == f.Key })
	}
	losesMore := later.Recovered && later.Position < a.Position
	return a.Era == later.Era && !losesMore && !slices.ContainsFunc(later.Named, isNew)
}

func (w *Watcher) save(a *Alarm, dir string, branch *ledger.Commit, verdict ledger.Verdict) error {
	folder := w.pages.folder
	saveJSON := func(name string, value any) error {
		data, err := json.Marshal(value)
		if err != nil {
			return err
		}
		return folder.Replace(filepath.Join(dir, name), append(data, '\n'))
	}
	err := folder.FS.MkdirAll(folder.Path(dir))
	if err == nil {
		err = folder.Replace(filepath.Join(dir, branchFile), audit.AppendRecord(nil, audit.Record{Commit: branch}))
	}
	if err == nil && len(verdict) > 0 {
		err = saveJSON(proofFile, verdict)
	}
	if err == nil {
		err = folder.Replace(filepath.Join(dir, untoldFile), nil)
	}
	if err == nil {
		err = saveJSON(alarmFile, a)
	}
	return err
}

func (w *Watcher) adopt(a *Alarm, name string) {
	a.Dir = filepath.Join(w.config.Dir, alarmsFolder, name)
	if _, err := os.Stat(filepath.Join(a.Dir, proofFile)); err == nil {
		a.Proof = filepath.Join(a.Dir, proofFile)
	}
	w.alarms = append(w.alarms, a)
}

// loadAlarms reads the alarms of earlier processes. Each is told again, unless it was passed on and the log has been recovered from it.
func (w *Watcher) loadAlarms() error {
	entries, err := os.ReadDir(filepath.Join(w.config.Dir, alarmsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(w.config.Dir, alarmsFolder, entry.Name(), alarmFile)
		data, err := os.ReadFile(path)
		if !entry.IsDir() || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		a := new(Alarm)
		if err = cmp.Or(err, json.Unmarshal(data, a)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		w.adopt(a, entry.Name())
		_, err = os.Stat(filepath.Join(a.Dir, untoldFile))
		a.passedOn = errors.Is(err, fs.ErrNotExist)
	}
	w.inherited = len(w.alarms)
	return nil
}

// hasNews reports whether this process has found a fork that it has yet to tell.
func (w *Watcher) hasNews() bool {
	return slices.ContainsFunc(w.alarms[w.inherited:], func(a *Alarm) bool { return !a.told && !a.Recovered })
}

// untold returns the alarms that are due, and marks them as told.
func (w *Watcher) untold() (due []Alarm) {
	for _, a := range w.alarms {
		a.Recovered = a.Era < w.lineage.Latest()
		if !a.told && (!a.passedOn || !a.Recovered) {
			due = append(due, *a)
		}
		a.told = true
	}
	return due
}

// PassedOn records that an alarm has reached whoever must act on it. Until then, each process that opens the copy tells it.
func (a *Alarm) PassedOn() error {
	return os.RemoveAll(filepath.Join(a.Dir, untoldFile))
}
