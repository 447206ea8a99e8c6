package auditwatch

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A fake is a node that serves a log, or is down if that is nil.
type fake struct {
	log    *ledgertest.Log
	id     enrol.Identity
	from   ledger.Height // it has dropped the headers below
	tamper func(*ledger.Commit)
	lists  []*api.Member
}

var errDown = errors.New("it is down")

func (f *fake) Peer() enrol.Identity { return f.id }
func (f *fake) Close()               {}

func (f *fake) commit(low, high ledger.Height) *ledger.Commit {
	c := &ledger.Commit{Certificate: f.log.Certificate(high)}
	for h := low; h <= high; h++ {
		c.Proposals = append(c.Proposals, f.log.Block(h).Proposal)
	}
	if f.tamper != nil {
		f.tamper(c)
	}
	return c
}

func (f *fake) Head(context.Context, *api.HeadRequest) (*api.HeadResponse, error) {
	if f.log == nil {
		return nil, errDown
	}
	return &api.HeadResponse{Commit: ledger.Marshal(f.commit(f.log.Head().Height, f.log.Head().Height))}, nil
}

func (f *fake) Members(context.Context, *api.MembersRequest) (*api.MembersResponse, error) {
	if f.log == nil {
		return nil, errDown
	}
	return &api.MembersResponse{Members: f.lists}, nil
}

// Lineage gives one charter at a time.
func (f *fake) Lineage(_ context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	var after ledger.Round
	err := ledger.Unmarshal(req.After, &after)
	res := new(api.LineageResponse)
	if line := f.log.Lineage.Path(ledger.Hash(req.Charter), after); len(line) > 0 {
		res.Charters = [][]byte{ledger.Marshal(line[0])}
	}
	return res, err
}

func (f *fake) Evidence(_ context.Context, heights ranges.Range, each func(audit.Record) error) error {
	if heights = heights.Overlap(ranges.Range{Low: f.from, High: f.log.Head().Height}); heights.Len() == 0 {
		return nil
	}
	return each(audit.Record{Commit: f.commit(heights.Low, heights.High)})
}

// A world is a watcher and the founders of a log.
type world struct {
	testing.TB
	watcher *Watcher
	config  Config
	nodes   []*fake
}

func newWorld(t testing.TB, log *ledgertest.Log) *world {
	w := &world{TB: t}
	byAddress := map[string]*fake{}
	var members []*api.Member
	for _, f := range log.Genesis.Founders {
		members = append(members, &api.Member{NodeInfo: ledger.Marshal(new(f.NodeInfo()))})
	}
	for _, f := range log.Genesis.Founders {
		byAddress[f.ClientAddress] = &fake{log: log, id: enrol.Identity{Name: f.Enrolment.Name, Key: f.Enrolment.Key}, lists: members}
		w.nodes = append(w.nodes, byAddress[f.ClientAddress])
	}
	w.config = Config{
		Genesis: log.Genesis, Dir: t.TempDir(), Interval: time.Hour, Timeout: time.Hour,
		Dial: func(address string) Link { return byAddress[address] },
	}
	w.restart()
	t.Cleanup(func() { _ = w.watcher.Close() }) // a test may have closed it
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) restart() {
	if w.watcher != nil {
		w.must(w.watcher.Close())
	}
	watcher, err := Open(w.config)
	w.must(err)
	w.watcher = watcher
}

// serve has every node serve one log.
func (w *world) serve(log *ledgertest.Log, from ledger.Height) {
	for _, n := range w.nodes {
		n.log, n.from = log, from
	}
}

func (w *world) turn() Status {
	w.Helper()
	s, err := w.watcher.Turn(w.Context())
	w.must(err)
	for _, a := range s.Alarms {
		w.must(a.PassedOn())
	}
	return s
}

// wantWhole requires a turn after which the copy is all of a log, and returns its alarms.
func (w *world) wantWhole(log *ledgertest.Log) []Alarm {
	w.Helper()
	s := w.turn()
	if !s.Checked || s.Missing > 0 || s.Height != log.Head().Height {
		w.Fatalf("the log has %d blocks, and the status is %+v", log.Head().Height, s)
	}
	return s.Alarms
}

// audit is a plain audit of every bundle in the copy.
func (w *world) audit() *audit.Report {
	auditor := audit.New(ledger.NewLineage(w.config.Genesis))
	w.must(filepath.WalkDir(w.config.Dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != audit.BundleSuffix {
			return err
		}
		records, skipped, err := readBundle(path)
		for _, r := range records {
			auditor.AddRecord(r)
		}
		if skipped > 0 {
			w.Errorf("%s is torn", path)
		}
		return err
	}))
	return auditor.Report()
}

func grow(log *ledgertest.Log, blocks int, payload string) *ledgertest.Log {
	for range blocks {
		log.Append(payload)
	}
	return log
}
