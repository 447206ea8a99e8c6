// Package archive keeps old blocks and their evidence in a folder or an
// S3-compatible bucket. It moves bytes and checks none: whoever reads from an
// archive must verify what it gets. docs/storage.md gives the layout.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// A bucket keeps objects by name. A put is atomic, and durable once it has
// returned. After a failed put the object may or may not be there.
type bucket interface {
	put(ctx context.Context, name string, data []byte) error
	get(ctx context.Context, name string) ([]byte, error)
	// list returns, in order, up to limit names under dir that sort after the given one.
	list(ctx context.Context, dir, after string, limit int) ([]string, error)
}

const (
	// maxObjectBytes is far above any archive object, and guards against a hostile archive.
	maxObjectBytes = 1 << 30
	maxListed      = 32

	entriesDir  = "entries"
	evidenceDir = "evidence"
)

// An Archive holds one log as archive objects: consecutive committed blocks that end on
// a certified one. An archive object is named by its heights, and archive objects may overlap.
type Archive struct {
	bucket bucket
	log    ledger.Hash
}

// Open takes file:///PATH or s3://BUCKET/PREFIX. It does not touch the archive,
// which may be down.
func Open(address string, log ledger.Hash) (*Archive, error) {
	u, err := url.Parse(address)
	a := &Archive{log: log}
	switch {
	case err != nil || u.User != nil:
		return nil, errors.New("the archive's address must be a URL with no password in it")
	case u.Scheme == "file" && u.Host == "" && strings.HasPrefix(u.Path, "/"):
		a.bucket = folder(u.Path)
	case u.Scheme == "s3" && u.Host != "":
		a.bucket, err = openS3(u)
	default:
		err = errors.New("want file:///PATH or s3://BUCKET/PREFIX")
	}
	if err != nil {
		return nil, fmt.Errorf("archive %s: %w", address, err)
	}
	return a, nil
}

// Spans is an archive object's blocks.
type Spans []ledger.Span

func (s *Spans) Code(c *ledger.Codec) { ledger.List(c, (*[]ledger.Span)(s)) }

// Heights names the archive object. Neither it nor any span may be empty.
func (s Spans) Heights() store.Range {
	last := s[len(s)-1].Blocks
	return store.Range{Low: s[0].Blocks[0].Height, High: last[len(last)-1].Height}
}

// Put stores an archive object, and may be repeated. The evidence goes first, so that an
// archive object whose entries can be found is whole.
func (a *Archive) Put(ctx context.Context, spans Spans, evidence *store.Evidence) error {
	archiveObject := spans.Heights()
	if err := a.bucket.put(ctx, a.name(evidenceDir, archiveObject), ledger.Append(a.label(), evidence)); err != nil {
		return err
	}
	return a.bucket.put(ctx, a.name(entriesDir, archiveObject), ledger.Append(a.label(), &spans))
}

// From lists the first few archive objects that end at or after h, by where they end.
func (a *Archive) From(ctx context.Context, h ledger.Height) ([]store.Range, error) {
	return a.list(ctx, entriesDir, store.Range{High: h})
}

// Entries returns an archive object's blocks, unverified.
func (a *Archive) Entries(ctx context.Context, archiveObject store.Range) (Spans, error) {
	var spans Spans
	err := a.get(ctx, a.name(entriesDir, archiveObject), &spans)
	return spans, err
}

// Evidence returns an archive object's evidence, unverified.
func (a *Archive) Evidence(ctx context.Context, archiveObject store.Range) (*store.Evidence, error) {
	evidence := new(store.Evidence)
	return evidence, a.get(ctx, a.name(evidenceDir, archiveObject), evidence)
}

// label begins every object: the project's name, the format's version and the log's id.
func (a *Archive) label() []byte { return append([]byte("kestrel\x01"), a.log[:]...) }

func (a *Archive) get(ctx context.Context, name string, v ledger.Coder) error {
	data, err := a.bucket.get(ctx, name)
	if err != nil {
		return err
	}
	body, ok := bytes.CutPrefix(data, a.label())
	if !ok {
		return fmt.Errorf("%s: %w: it is damaged, of another log, or in a newer format", name, ledger.ErrMalformed)
	}
	if err := ledger.Unmarshal(body, v); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// An archive object's name begins with its last height, so that one listing finds the
// archive object for any height. The digits are split so that no folder grows large.
const archiveObjectFormat = "%06d/%03d/%03d/%03d-%015d"

func (a *Archive) dir(kind string) string { return fmt.Sprintf("%x/%s", a.log[:], kind) }

func (a *Archive) name(kind string, v store.Range) string {
	return a.dir(kind) + "/" + fmt.Sprintf(archiveObjectFormat, v.High/1e9, v.High/1e6%1e3, v.High/1e3%1e3, v.High%1e3, v.Low)
}

// list passes over objects that are not archive objects.
func (a *Archive) list(ctx context.Context, kind string, after store.Range) ([]store.Range, error) {
	for last := a.name(kind, after); ; {
		names, err := a.bucket.list(ctx, a.dir(kind), last, maxListed)
		if err != nil {
			return nil, err
		}
		var archiveObjects []store.Range
		for _, last = range names {
			var v store.Range
			var d [4]ledger.Height
			_, err := fmt.Sscanf(last, a.dir(kind)+"/"+archiveObjectFormat, &d[0], &d[1], &d[2], &d[3], &v.Low)
			v.High = d[0]*1e9 + d[1]*1e6 + d[2]*1e3 + d[3]
			if err == nil && v.Low > 0 && v.Len() > 0 && a.name(kind, v) == last {
				archiveObjects = append(archiveObjects, v)
			}
		}
		if len(archiveObjects) > 0 || len(names) < maxListed {
			return archiveObjects, nil
		}
	}
}
