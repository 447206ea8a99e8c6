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
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// A new node copies what is below its coverage from another node of its hospital, a stretch at a time. That is far less to read
// than the blocks, and needs no archive. No row of a copy enters the table until the whole stretch has the root that the log has for it.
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
	if req.GetDigests() || len(req.GetTip()) != len(ledger.Hash{}) {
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
	if !oneChain || from >= until || until > c.End || !c.Shelved.within(from, until).isEmpty() {
		return nil, ErrNotReady
	}
	res := &api.CopyIndexResponse{From: uint64(from)}
	size := 0
	for records.SeekGE(req.GetNext()); skipOutside(records, from, until); records.Next() {
		if size >= copyPageBytes {
			res.Next = bytes.Clone(records.Key())
			break
		}
		key, value, err := clipRecord(records.Key(), records.Value(), from, until)
		if err != nil {
			return nil, err
		} else if key != nil {
			res.Keys = append(res.Keys, key)
			res.Values = append(res.Values, value)
			size += len(key) + len(value)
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
	number := stretchOf(until - 1)
	records, err := t.db.NewIter(&pebble.IterOptions{LowerBound: appendStretch(nil, number), UpperBound: appendStretch(nil, number+1)})
	return records, t.saved, err
}

// copyDown adds the rest of the stretch that has the position below the coverage. A source that fails gives way to the next.
func (f *feeder) copyDown(ctx context.Context, p *progress) error {
	s, committed := f.config.Commitment().At(p.From - 1)
	if !committed {
		return errNoSource
	}
	err := errNoSource
	for sources := f.config.Sources(); ctx.Err() == nil; {
		at, page := findSource(ctx, sources, pageRequest(p, s, nil))
		if page == nil {
			break
		} else if err = f.copyFrom(ctx, sources[at], page, p, s); err == nil || ctx.Err() != nil {
			return err
		} else if errors.Is(err, stretch.ErrFalse) {
			f.config.Logger.Error("another node of this hospital gave a false index, and may be corrupt", "from", s.From, "until", s.End)
		} else {
			f.config.Logger.Warn("cannot copy the index", "why", err)
		}
		sources = slices.Concat(sources[:at], sources[at+1:])
	}
	return err
}

func pageRequest(p *progress, s stretch.Stretch, next []byte) *api.CopyIndexRequest {
	return &api.CopyIndexRequest{Era: p.Era, Height: uint64(p.Height), Tip: p.Tip[:], From: uint64(s.From), Until: uint64(s.End), Next: next}
}

// copyFrom takes a whole stretch, since only that can be checked, and keeps the rows below the coverage.
func (f *feeder) copyFrom(ctx context.Context, source Source, page *api.CopyIndexResponse, p *progress, s stretch.Stretch) error {
	stage := &staging{table: f.table, dir: f.config.Dir + stagingSuffix, intake: newIntake(s), until: p.From}
	defer stage.discard()
	for {
		if err := stage.add(page); err != nil {
			return err
		} else if len(page.GetNext()) == 0 {
			break
		}
		await.Sleep(ctx, pace.TimeFor(copyPageBytes, copyBytesPerSecond))
		var err error
		if page, err = askPage(ctx, source, pageRequest(p, s, page.GetNext())); err != nil {
			return err
		}
	}
	if err := cmp.Or(stage.intake.check(), stage.endFile()); err != nil {
		return err
	}
	return f.ingest(stage, s.From, p.From)
}

// findSource returns which source is the first to offer all that is asked, and its first page. The page is nil if none does.
func findSource(ctx context.Context, sources []Source, req *api.CopyIndexRequest) (int, *api.CopyIndexResponse) {
	ctx, cancel := context.WithTimeout(ctx, findSourceWithin)
	defer cancel()
	type offer struct {
		source int
		page   *api.CopyIndexResponse
		err    error
	}
	offers := make(chan offer, len(sources))
	for i, source := range sources {
		go func() {
			page, err := askPage(ctx, source, req)
			offers <- offer{i, page, err}
		}()
	}
	for range sources {
		if o := <-offers; o.err == nil {
			return o.source, o.page
		}
	}
	return 0, nil
}

// askPage tries for a while, since the source may be a little behind this node, and a failure wastes the stretch's earlier pages.
func askPage(ctx context.Context, source Source, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, copyPageTimeout)
	defer cancel()
	for {
		page, err := source.CopyIndex(ctx, req)
		if err == nil && page.GetFrom() != req.GetFrom() {
			return nil, errors.New("the source does not cover the whole stretch")
		} else if err == nil || !await.Sleep(ctx, pace.SlowestRetry) {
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
	until  ledger.Position // the table has the rows from here on already
	paths  []string
	file   *sstable.Writer // the last, while it is open
}

func (s *staging) add(page *api.CopyIndexResponse) error {
	if len(page.GetKeys()) != len(page.GetValues()) {
		return errMalformed
	}
	size := 0
	for i, key := range page.GetKeys() {
		l, rows, err := s.intake.add(key, page.GetValues()[i])
		rows = slices.DeleteFunc(rows, func(r row) bool { return r.Position >= s.until })
		if len(rows) > 0 {
			err = s.set(l.record(rows))
		}
		if err != nil {
			return err
		}
		size += len(key) + len(page.GetValues()[i])
	}
	if size < copyPageBytes && len(page.GetNext()) > 0 { // so that a source cannot go on for ever
		return errors.New("a page before the last is not full")
	}
	if s.file != nil && s.file.Raw().EstimatedSize() > stagedFileBytes {
		return s.endFile()
	}
	return nil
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
