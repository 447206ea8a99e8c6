package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A new node copies what is below its coverage from another node of its hospital, a stretch at a time. That is far less to read
// than the blocks, and needs no archive. It takes that node's word until it has compared the copy with the log (check.go).
//
// A stretch's records come in the order of their keys, and not of their positions. So they are staged in files, which
// the database takes in at once with the new coverage. A copy that is cut short leaves no row behind.

const (
	stagingSuffix      = "-copy"
	copyPageBytes      = 1 << 20
	copyBytesPerSecond = 32 << 20
	stagedFileBytes    = 32 << 20
	findSourceWithin   = 3 * time.Second
	copyPageTimeout    = 10 * time.Second // with its retries
	copyAgainAfter     = 20 * time.Second
)

var errNoSource = errors.New("no other node of this hospital offers an index that reaches further back")

// A Source is another node of the hospital, as [api.LogClient] reaches it.
type Source interface {
	CopyIndex(context.Context, *api.CopyIndexRequest) (*api.CopyIndexResponse, error)
}

// CopyIndex answers another node of the hospital. It never waits, and begins no index.
func (x *Index) CopyIndex(_ context.Context, req *api.CopyIndexRequest) (_ *api.CopyIndexResponse, err error) {
	if req.GetDigests() {
		x = x.digests
	}
	if x == nil || len(req.GetTip()) != len(ledger.Hash{}) {
		return nil, ErrNotReady
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.table == nil {
		return nil, ErrNotReady
	}
	until := ledger.Position(req.GetUntil())
	records, c, err := x.table.stretchBefore(until)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, records.Close(), context.Cause(x.table.failed)) }()
	oneChain := c.Era == req.GetEra() && x.config.Log.Holds(c.Height, c.Tip) &&
		x.config.Log.Holds(ledger.Height(req.GetHeight()), ledger.Hash(req.GetTip()))
	from := max(ledger.Position(req.GetFrom()), c.From, startOf(stretchOf(until-1)))
	if !oneChain || from >= until || until > c.End {
		return nil, ErrNotReady
	}
	res := &api.CopyIndexResponse{From: uint64(from)}
	read := 0
	for ok := records.SeekGE(req.GetNext()); ok; ok = records.Next() {
		key, value := bytes.Clone(records.Key()), bytes.Clone(records.Value())
		if read > copyPageBytes {
			res.Next = key
			break
		}
		read += len(key) + len(value)
		if !req.GetDigests() {
			if key, value, err = clipRecord(key, value, from, until); err != nil {
				return nil, err
			}
		} else if bytes.Compare(key, digestKey(from)) < 0 || bytes.Compare(key, digestKey(until)) >= 0 {
			continue
		}
		if key != nil {
			res.Keys = append(res.Keys, key)
			res.Values = append(res.Values, value)
		}
	}
	return res, nil
}

// stretchBefore returns the records of the stretch that has the position before until, and what they cover, from one snapshot.
func (t *table) stretchBefore(until ledger.Position) (*pebble.Iterator, coverage, error) {
	t.writing.Lock()
	defer t.writing.Unlock()
	if t.saved.End < until && until <= t.coverage.End {
		if err := t.save(additions{}, t.coverage); err != nil {
			return nil, coverage{}, err
		}
	}
	stretch := stretchOf(until - 1)
	records, err := t.db.NewIter(&pebble.IterOptions{LowerBound: appendStretch(nil, stretch), UpperBound: appendStretch(nil, stretch+1)})
	return records, t.saved, err
}

// copyDown adds as much of one stretch below the coverage as some source has.
func (f *feeder) copyDown(ctx context.Context, p *progress) error {
	req := &api.CopyIndexRequest{
		Digests: f.keys != nil, Era: p.Era, Height: uint64(p.Height), Tip: p.Tip[:], From: uint64(p.lowest), Until: uint64(p.From),
	}
	source, page := f.findSource(ctx, req)
	if source == nil {
		return errNoSource
	}
	from := ledger.Position(page.GetFrom())
	if from < max(p.lowest, startOf(stretchOf(p.From-1))) || from >= p.From {
		return errMalformed
	}
	stage := &staging{table: f.table, dir: f.config.Dir + stagingSuffix, intake: newIntake(from, p.From, req.Digests)}
	defer stage.discard()
	for {
		if err := stage.add(page); err != nil {
			return err
		} else if len(page.GetNext()) == 0 {
			break
		}
		await.Sleep(ctx, pace.TimeFor(copyPageBytes, copyBytesPerSecond))
		var err error
		page, err = askPage(ctx, source, &api.CopyIndexRequest{
			Digests: req.Digests, Era: req.Era, Height: req.Height, Tip: req.Tip, From: uint64(from), Until: req.Until, Next: page.GetNext(),
		})
		if err != nil {
			return err
		} else if ledger.Position(page.GetFrom()) != from {
			return errors.New("the source no longer covers the positions that it began with")
		}
	}
	if err := cmp.Or(stage.endFile(), stage.addClaims()); err != nil {
		return err
	}
	return f.ingest(stage, from, p.From)
}

// findSource returns the first source to answer, and its first page.
func (f *feeder) findSource(ctx context.Context, req *api.CopyIndexRequest) (Source, *api.CopyIndexResponse) {
	ctx, cancel := context.WithTimeout(ctx, findSourceWithin)
	defer cancel()
	type offer struct {
		source Source
		page   *api.CopyIndexResponse
		err    error
	}
	sources := f.config.Sources()
	offers := make(chan offer, len(sources))
	for _, source := range sources {
		go func() {
			page, err := askPage(ctx, source, req)
			offers <- offer{source, page, err}
		}()
	}
	for range sources {
		if o := <-offers; o.err == nil {
			return o.source, o.page
		}
	}
	return nil, nil
}

// askPage tries for a while, since the source may be a little behind this node, and a failure wastes the stretch's earlier pages.
func askPage(ctx context.Context, source Source, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, copyPageTimeout)
	defer cancel()
	for {
		page, err := source.CopyIndex(ctx, req)
		if err == nil || !await.Sleep(ctx, pace.SlowestRetry) {
			return page, err
		}
	}
}

// ingest moves the staged files into the table, and lowers the coverage from until to from, all at once.
func (f *feeder) ingest(stage *staging, from, until ledger.Position) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.coverage.From != until { // retention has passed these meanwhile
		return nil
	}
	flushed, err := f.table.flush() // the coverage will be durable, so all that it covers must be
	if err != nil {
		return err
	}
	t := f.table
	select {
	case <-flushed:
	case <-t.failed.Done():
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	c := f.coverage
	c.From = from
	if err := cmp.Or(stage.set(coverageKey, ledger.Marshal(&c)), stage.endFile(), context.Cause(t.failed)); err != nil {
		return err
	}
	if err := t.db.Ingest(context.Background(), slices.Clone(stage.paths)); err != nil {
		t.fail(err)
		return err
	}
	t.saved = c
	t.mu.Lock()
	t.coverage = c
	t.mu.Unlock()
	f.coverage = c
	f.publish(c, f.lowest(c))
	return nil
}

// A staging is the files of one stretch that is being copied.
type staging struct {
	table  *table
	dir    string
	intake *intake
	paths  []string
	file   *sstable.Writer // the last, while it is open
}

func (s *staging) add(page *api.CopyIndexResponse) error {
	if len(page.GetKeys()) != len(page.GetValues()) {
		return errMalformed
	}
	for i, key := range page.GetKeys() {
		if err := s.intake.add(key, page.GetValues()[i]); err != nil {
			return err
		} else if err := s.set(key, page.GetValues()[i]); err != nil {
			return err
		}
	}
	if s.file != nil && s.file.Raw().EstimatedSize() > stagedFileBytes {
		return s.endFile()
	}
	return nil
}

func (s *staging) addClaims() error {
	for i := range s.intake.claims {
		c := &s.intake.claims[i]
		if err := s.set(claimKey(c.Until), ledger.Marshal(c)); err != nil {
			return err
		}
	}
	return s.endFile()
}

func (s *staging) set(key, value []byte) error {
	if s.file == nil {
		fs := s.table.fs
		path := fs.PathJoin(s.dir, fmt.Sprint(len(s.paths), ".sst"))
		if err := fs.MkdirAll(s.dir, 0o700); err != nil {
			return err
		}
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.paths = append(s.paths, path)
		s.file = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.table.fileOptions)
	}
	return s.file.Set(key, value)
}

func (s *staging) endFile() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}

// discard leaves whatever it cannot remove to the next copy, or the next start.
func (s *staging) discard() {
	_ = s.endFile()
	_ = s.table.fs.RemoveAll(s.dir)
}
