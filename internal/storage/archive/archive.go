// Package archive keeps the log in a folder or an S3-compatible bucket, and reads it back with no cluster.
// docs/storage.md gives the layout. Package custody decides who writes what, and when a copy may go.
//
// Objects are never changed, and each one's name holds its size and its hash. Every node can write
// to the archive, so all of it is hostile input: each read is bounded in bytes and ends with
// its context, and a [Reader] returns only what it has verified against genesis.
//
//	archive.go   the address, and objects by name
//	marker.go    which archive this is, and whether its store protects it
//	piece.go     a run of blocks, as three objects
//	reader.go    verified reads by height
//	snapshot.go  the replicated state, and the recoveries that begin eras
//	folder.go, s3.go   the two kinds of store
package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/ledger"
)

var (
	// ErrNotArchived reports a block that no object's name claims.
	ErrNotArchived = errors.New("the archive does not have it")
	// ErrDamaged reports an object that is missing, or is not what its name says. Other errors say nothing of the object.
	ErrDamaged = errors.New("damaged or missing")
)

// A bucket keeps one log's objects by name.
type bucket interface {
	// put is atomic, and durable once it has returned. Unless it may replace, it fails with fs.ErrExist
	// if the name is taken. After any other failure the object may or may not be there.
	put(ctx context.Context, name string, data []byte, replace bool, pace Pace) error
	// get fails with fs.ErrNotExist, or with ErrDamaged if the name is not that of a plain object of at most maxBytes.
	get(ctx context.Context, name string, maxBytes uint64, pace Pace) ([]byte, error)
	// list returns, in order, up to limit objects under dir whose names sort after the given one.
	list(ctx context.Context, dir, after string, limit int) ([]listed, error)
	remove(ctx context.Context, name string) error
}

type listed struct {
	name  string
	bytes int64
}

// An Archive is one log's place in a store.
type Archive struct {
	// Expire, if it is not zero, is how old outlines and bodies must be before the store may delete them.
	Expire time.Duration
	// From is the height below which the operators have written the archive off.
	From ledger.Height

	bucket   bucket
	log      ledger.Hash
	up, down Pace
}

// Open takes file:///PATH or s3://BUCKET/PREFIX, with the settings of docs/storage.md as
// its query. It does not touch the archive, which may be down.
func Open(address string, log ledger.Hash) (*Archive, error) {
	u, err := url.Parse(address)
	if err != nil || u.User != nil {
		return nil, errors.New("the archive's address must be a URL with no password in it")
	}
	a, settings := &Archive{log: log}, []string{"expire", "from"}
	switch dir := fmt.Sprintf("%x", log[:]); {
	case u.Scheme == "file" && u.Host == "" && strings.HasPrefix(u.Path, "/"):
		a.bucket = newFolder(u.Path + "/" + dir)
	case u.Scheme == "s3" && u.Host != "":
		settings = append(settings, s3Settings...)
		a.bucket, err = openS3(u, dir)
	default:
		err = errors.New("want file:///PATH or s3://BUCKET/PREFIX")
	}
	if err == nil {
		err = a.configure(u.RawQuery, settings)
	}
	if err != nil {
		return nil, fmt.Errorf("archive %s: %w", address, err)
	}
	return a, nil
}

// configure refuses a setting that it does not know, since a mistyped one might have asked for encryption.
func (a *Archive) configure(rawQuery string, known []string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return err
	}
	for setting := range query {
		if !slices.Contains(known, setting) {
			return fmt.Errorf("it has no setting %q: there are %s", setting, strings.Join(known, ", "))
		}
	}
	if query.Has("expire") {
		if a.Expire, err = time.ParseDuration(query.Get("expire")); err != nil || a.Expire <= 0 {
			return errors.New("expire must be a length of time, such as 720h")
		}
	}
	if query.Has("from") {
		if _, err := fmt.Sscan(query.Get("from"), &a.From); err != nil {
			return errors.New("from must be the height of a block")
		}
	}
	return nil
}

// MayHaveExpired reports whether the store may have deleted a block's outline and bodies. An object
// is younger than its blocks. A tenth of the time is allowed for clocks, and for the time that a look takes.
func (a *Archive) MayHaveExpired(block *ledger.Header) bool {
	return a.Expire > 0 && time.Since(time.UnixMilli(int64(block.Time))) > a.Expire-a.Expire/10 //nolint:gosec // a time
}

// Paced returns the same archive, with its objects moved at the given paces.
func (a *Archive) Paced(up, down Pace) *Archive {
	paced := *a
	paced.up, paced.down = up, down
	return &paced
}

// A Pace returns how long to wait for having moved some bytes. Nil is no limit.
type Pace func(bytes int) time.Duration

// paceBytes is how much a paced transfer moves at a time.
const paceBytes = 64 << 10

func (pace Pace) await(ctx context.Context, bytes int) error {
	for ; pace != nil && bytes > 0 && ctx.Err() == nil; bytes -= paceBytes {
		if wait := pace(min(bytes, paceBytes)); wait > time.Millisecond { // a shorter wait is added to the next
			select {
			case <-time.After(wait):
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// A Kind of object has a folder of its own, so that a store can give each kind its own rights and lifetime.
type Kind string

// Only bodies hold entries. Outlines hold hashes of their keys, and evidence holds nothing of any patient.
const (
	Evidence  Kind = "evidence"
	Outlines  Kind = "outlines"
	Bodies    Kind = "bodies"
	snapshots Kind = "snapshots"
	eras      Kind = "eras"
)

// maxBytes bounds what is read on the strength of a name. Bodies are also bounded by their verified outlines.
var maxBytes = map[Kind]uint64{Evidence: 32 << 20, Outlines: 64 << 20, Bodies: 1 << 30, snapshots: 1 << 30, eras: 32 << 20}

// A Name says which blocks an object is of, and exactly what it holds.
type Name struct {
	disk.Range
	Era   uint64 // of the last block
	Bytes uint64
	Hash  ledger.Hash
}

// A name begins with its last height, so that one listing finds the object for
// any height. The digits are split so that no folder grows large.
func heightPath(kind Kind, h ledger.Height) string {
	return fmt.Sprintf("%s/%06d/%03d/%03d/%03d", kind, h/1e9, h/1e6%1e3, h/1e3%1e3, h%1e3)
}

func (n Name) path(kind Kind) string {
	return fmt.Sprintf("%s-%d-%d-%d-%x", heightPath(kind, n.High), n.Low, n.Era, n.Bytes, n.Hash[:])
}

func parseName(kind Kind, path string) (n Name, ok bool) {
	fields := strings.Split(strings.ReplaceAll(strings.TrimPrefix(path, string(kind)), "/", ""), "-")
	var numbers [4]uint64
	if len(fields) != len(numbers)+1 {
		return n, false
	}
	for i := range numbers {
		numbers[i], _ = strconv.ParseUint(fields[i], 10, 63) // what does not parse does not print the same
	}
	n = Name{Range: disk.Range{High: ledger.Height(numbers[0]), Low: ledger.Height(numbers[1])}, Era: numbers[2], Bytes: numbers[3]}
	ok = n.Hash.UnmarshalText([]byte(fields[4])) == nil && n.path(kind) == path
	return n, ok && n.Low > 0 && n.Len() > 0 && n.Len() <= maxPieceBlocks && n.Bytes <= maxBytes[kind]
}

// label begins every object: the project's name, the format's version and the log's id.
func (a *Archive) label() []byte { return append([]byte("kestrel\x02"), a.log[:]...) }

// After its label an object has random bytes. So no one can foresee a name, and take it
// first in a store that refuses overwrites, and a damaged object's replacement has a name of its own.
const saltBytes = 16

// put stores a value under the given heights and era, and returns its whole name.
func (a *Archive) put(ctx context.Context, kind Kind, n Name, v ledger.Coder) (Name, error) {
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	data := ledger.Append(append(a.label(), salt...), v)
	if n.Bytes, n.Hash = uint64(len(data)), sha256.Sum256(data); n.Bytes > maxBytes[kind] || n.Len() > maxPieceBlocks {
		return n, fmt.Errorf("the %s of %v take %d bytes, which is more than an object may hold", kind, n.Range, n.Bytes)
	}
	return n, a.bucket.put(ctx, n.path(kind), data, false, a.up)
}

// get requires the object that the name describes. It verifies nothing else.
func (a *Archive) get(ctx context.Context, kind Kind, n Name, v ledger.Coder) error {
	if n.Bytes > maxBytes[kind] {
		return damaged(kind, n, errors.New("it is too large"))
	}
	data, err := a.bucket.get(ctx, n.path(kind), n.Bytes, a.down)
	if errors.Is(err, fs.ErrNotExist) {
		return damaged(kind, n, fs.ErrNotExist)
	} else if err != nil {
		return fmt.Errorf("the %s of %v: %w", kind, n.Range, err)
	}
	body, ok := bytes.CutPrefix(data, a.label())
	if !ok || len(body) < saltBytes || uint64(len(data)) != n.Bytes || sha256.Sum256(data) != n.Hash {
		return damaged(kind, n, errors.New("it differs from its name"))
	}
	return damaged(kind, n, ledger.Unmarshal(body[saltBytes:], v))
}

// damaged returns nil if why is nil.
func damaged(kind Kind, n Name, why error) error {
	if why == nil {
		return nil
	}
	return fmt.Errorf("the %s of %v: %w: %w", kind, n.Range, ErrDamaged, why)
}

// A listing starts small, since most want one name, and grows.
const (
	firstListed = 16
	maxListed   = 1000
)

// each visits, by where they end, the objects that end at or after a height, until visit returns false.
// It passes over what is not named as an object, or has not the size that its name says.
func (a *Archive) each(ctx context.Context, kind Kind, from ledger.Height, visit func(Name) bool) error {
	after := heightPath(kind, from)
	for limit := firstListed; ; limit = min(8*limit, maxListed) {
		page, err := a.bucket.list(ctx, string(kind), after, limit)
		if err != nil {
			return fmt.Errorf("the archive cannot be listed: %w", err)
		}
		for _, object := range page {
			if object.name <= after {
				return errors.New("the archive lists its objects out of order")
			}
			after = object.name
			if n, ok := parseName(kind, object.name); ok && int64(n.Bytes) == object.bytes && !visit(n) { //nolint:gosec // bounded
				return nil
			}
		}
		if len(page) < limit {
			return nil
		}
	}
}
