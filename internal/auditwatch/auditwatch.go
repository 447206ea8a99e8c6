// Package auditwatch audits a log for as long as it runs, and keeps its own copy of the evidence.
//
// At each turn a [Watcher] asks every node for its certified head (nodes.go), puts each head in the copy (runs.go, copy.go), and fetches
// the headers that join it to what the copy had (fetch.go). Two committed blocks that cannot be in one log raise an alarm (alarm.go).
// No node is trusted. journal/design/audit-follow.md has the reasons.
package auditwatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// Config says what to watch.
type Config struct {
	Genesis   *ledger.Genesis
	Dir       string   // of the copy; it is made if it is missing
	Addresses []string // of some nodes, besides the founders
	Dial      func(address string) Link
	Archives  []Source      // for headers that no node has
	Interval  time.Duration // between turns
	Timeout   time.Duration // of one request
}

// A Watcher is not safe for concurrent use.
type Watcher struct {
	config   Config
	lock     io.Closer
	lineage  *ledger.Lineage
	charters *charterstore.Store
	pages    pages
	runs     []*run // in order of height
	nodes    []*node
	saved    map[string][]byte // what was last written to each small file

	alarms    []*Alarm
	inherited int // how many of them earlier processes raised

	turn     int
	fetchErr error // the last failure to get headers, since the copy was last whole
	err      error // the first failure to write
}

// Open takes up the copy in a folder. Its cost does not grow with the log's blocks.
func Open(config Config) (*Watcher, error) {
	config.Addresses = slices.Clone(config.Addresses)
	for _, f := range config.Genesis.Founders {
		config.Addresses = append(config.Addresses, f.ClientAddress)
	}
	w := &Watcher{config: config, lineage: ledger.NewLineage(config.Genesis), saved: map[string][]byte{}}
	w.pages.folder = disk.Folder{FS: vfs.OS{}, Dir: config.Dir, Log: w.lineage.ID()}
	w.pages.unwritten = map[ledger.Height][]byte{}
	var err error
	if w.lock, err = w.pages.folder.Lock(); err != nil {
		return nil, err
	}
	if err := w.load(); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

func (w *Watcher) load() (err error) {
	if w.runs, err = readRuns(w.config.Dir); err == nil && len(w.runs) == 0 { // the whole copy is then checked
		_, err = mendBundle(w.pages.folder, charterstore.BundleFile, charterstore.IndexFile)
	}
	if err != nil {
		return err
	}
	if w.charters, err = charterstore.Open(vfs.OS{}, w.config.Dir, w.lineage.ID()); err != nil {
		return err
	}
	w.lineage.Recall(w.charters, w.charters.Links()...)
	for _, r := range w.runs {
		if signed := r.high.Statement(); signed.Verify(w.lineage.ID()) != nil {
			return fmt.Errorf("%s has the evidence of another log: give each log a folder of its own", w.config.Dir)
		}
	}
	known, _ := os.ReadFile(w.pages.folder.Path(nodesFile)) // only a hint
	w.watch(append(strings.Fields(string(known)), w.config.Addresses...))
	return w.loadAlarms()
}

// Close lets go of the folder. Every finished turn is already durable.
func (w *Watcher) Close() error {
	for _, n := range w.nodes {
		n.Close()
	}
	return w.lock.Close()
}

// Turn compares every node with the copy, and brings the copy up to date. It fails only if the copy cannot be read or
// written, and the watcher is then of no more use. The status has the alarms even so.
func (w *Watcher) Turn(ctx context.Context) (Status, error) {
	w.turn++
	w.ask(ctx)
	w.check(ctx)
	busy := w.fill(ctx)
	w.pages.flush()
	w.followMembers()
	w.saveSmall(runsFile, encodeRuns(w.runs))
	w.saveSmall(nodesFile, encodeAddresses(w.nodes))
	s := w.status()
	s.Busy = busy
	if err := w.failure(); err != nil {
		s.Checked = false
		return s, fmt.Errorf("the copy of the evidence in %s cannot be kept: %w", w.config.Dir, err)
	}
	return s, nil
}

func (w *Watcher) failure() error { return cmp.Or(w.pages.err, w.err) }

func (w *Watcher) saveSmall(name string, content []byte) {
	if w.failure() == nil && !bytes.Equal(w.saved[name], content) {
		w.saved[name], w.err = content, w.pages.folder.Replace(name, content)
	}
}
