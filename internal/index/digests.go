package index

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// The table of digests says, by position, what an HL7 bridge needs to know of each entry. So a bridge's lookup reads no old block.
// It has a database and a coverage of its own, and the code that feeds the keys feeds it too. Nothing waits for it:
// an entry that it lacks, such as one of the last second, is read from the log.
// The log does not commit to digests, so a node makes its own, and copies none. Where the table has none,
// it makes them from the entries that it keeps with their proofs, which a new node does copy.
//
//	key:   stretch (5 bytes), the offset in the stretch of the record's last position (4)
//	value: a digestRecord

// DigestsSuffix follows [Folder] in the name of the digests' folder.
const DigestsSuffix = "-digests"

const (
	recordDigests = 64 // of the hospital's own entries, since a lookup decodes a whole record
	sampleEvery   = time.Second
	keptBytes     = 8 << 20 // of the payloads that one lookup digests
)

// A Digest sums up a payload. It returns nothing for one that is no message, and little for one that is not the hospital's own.
type Digest func(payload []byte, own bool) []byte

// A Brief stands in for an entry.
type Brief struct {
	Position ledger.Position
	Origin   string
	Digested bool // unset for an entry that was not on this disk, and is another hospital's or at a scoped node
	Digest   []byte
}

// A digestRecord covers consecutive positions of one pack. It is true by itself, so it may be written twice, or outside the coverage.
type digestRecord struct {
	First, Count ledger.Position
	Origin       string
	Digests      [][]byte // one for each position, or one for all, or none if the body was not read
}

func (r *digestRecord) Code(c *ledger.Codec) {
	ledger.Varint(c, &r.First)
	ledger.Varint(c, &r.Count)
	c.String(&r.Origin)
	ledger.Each(c, &r.Digests, c.Bytes)
	if n := len(r.Digests); n > 1 && ledger.Position(n) != r.Count {
		c.Reject("the digests do not match the positions")
	}
}

func (r *digestRecord) brief(p ledger.Position) Brief {
	b := Brief{Position: p, Origin: r.Origin, Digested: len(r.Digests) > 0}
	if b.Digested {
		b.Digest = r.Digests[min(int(p-r.First), len(r.Digests)-1)]
	}
	return b
}

func addDigests(batch *pebble.Batch, records []digestRecord) (err error) {
	for i := range records {
		r := &records[i]
		err = cmp.Or(err, batch.Set(digestKey(r.First+r.Count-1), ledger.Marshal(r), nil))
	}
	return err
}

func digestKey(p ledger.Position) []byte {
	return binary.BigEndian.AppendUint32(appendStretch(nil, stretchOf(p)), uint32(p-startOf(stretchOf(p))))
}

// Briefs returns, in order, those of the hits that it has a record or an entry of. It never waits. From its first call on, digests are kept.
func (x *Index) Briefs(era uint64, hits []Hit) (briefs []Brief) {
	if x.digests == nil {
		return nil
	}
	x.digests.asked.Store(true)
	recorded := x.recordedBriefs(era, hits)
	size := 0
	for _, hit := range hits {
		var b Brief
		known := len(recorded) > 0 && recorded[0].Position == hit.Position
		if known {
			b, recorded = recorded[0], recorded[1:]
		}
		if !b.Digested && x.config.Kept != nil && size < keptBytes {
			if r := x.config.Kept(era, hit); r != nil {
				origin := r.Pack.Signer.Hospital
				b, known = Brief{hit.Position, origin, true, x.config.Digest(r.Entry.Payload, origin == x.config.Hospital)}, true
				size += len(r.Entry.Payload)
			}
		}
		if known {
			briefs = append(briefs, b)
		}
	}
	return briefs
}

// Digested returns the positions that the table of digests covers. It is cheap.
func (x *Index) Digested() (from, end ledger.Position) {
	if x.digests == nil {
		return 0, 0
	}
	return x.digests.Covered()
}

// WantsDigestsOf reports whether digests are kept, and of entries as old as those just before a position. It is cheap.
func (x *Index) WantsDigestsOf(end ledger.Position) bool {
	head, _ := x.config.Head()
	return x.digests != nil && x.digests.asked.Load() && (x.config.Retain == 0 || uint64(head.End()-min(head.End(), end)) < x.config.Retain)
}

func (x *Index) recordedBriefs(era uint64, hits []Hit) []Brief {
	d := x.digests
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.table == nil || len(hits) == 0 {
		return nil
	}
	briefs, c, err := d.table.briefs(hits)
	if err != nil {
		d.table.fail(err)
	}
	if err != nil || c.Era != era || !x.config.Log.Holds(c.Height, c.Tip) {
		return nil
	}
	return briefs
}

func (t *table) briefs(hits []Hit) (briefs []Brief, c coverage, err error) {
	t.mu.RLock()
	c = t.coverage
	records, err := t.db.NewIter(nil)
	t.mu.RUnlock()
	if err != nil {
		return nil, c, err
	}
	defer func() { err = cmp.Or(err, records.Close(), context.Cause(t.failed)) }()
	var r digestRecord
	for _, hit := range hits {
		if hit.Position >= r.First+r.Count {
			if !records.SeekGE(digestKey(hit.Position)) {
				break
			}
			r = digestRecord{}
			if err := ledger.Unmarshal(bytes.Clone(records.Value()), &r); err != nil {
				return nil, c, err
			}
		}
		if hit.Position < r.First || hit.Position >= c.End { // the caller checks only the blocks up to the tip
			continue
		}
		briefs = append(briefs, r.brief(hit.Position))
	}
	return briefs, c, nil
}

// readDigests is the digests' [reader]. It fetches the hospital's own bodies from wherever they are, and no other's.
func (x *Index) readDigests(ctx context.Context, from ledger.Height, into *additions) ([]*ledger.Block, error) {
	_, fetched := x.config.Fetched()
	for ; fetched < from; _, fetched = x.config.Fetched() {
		if !await.Sleep(ctx, followEvery) {
			return nil, fmt.Errorf("the bodies of block %d have not arrived", from)
		}
	}
	span, err := x.config.Log.ReadSome(ctx, from, spanBytes, func(l *ledger.Listing, _ ledger.Position) bool {
		return x.isOwn(l) && x.config.Owed == nil || x.config.HasBody(&l.PackHeader)
	})
	if err != nil {
		return nil, err
	}
	blocks := span.Blocks[:min(ledger.Height(len(span.Blocks)), fetched-from+1)]
	for _, b := range blocks {
		first := b.First
		for i := range b.Packs {
			records, err := x.digestListing(b, &b.Packs[i], first)
			if err != nil {
				return nil, fmt.Errorf("block %d: %w", b.Height, err)
			}
			into.records = append(into.records, records...)
			first += ledger.Position(b.Packs[i].Taken())
		}
	}
	return blocks, nil
}

func (x *Index) isOwn(l *ledger.Listing) bool { return l.Signer.Hospital == x.config.Hospital }

// digestListing is digestPack, but at a scoped node it reads the hospital's own entries if their body is not here.
func (x *Index) digestListing(b *ledger.Block, l *ledger.Listing, first ledger.Position) ([]digestRecord, error) {
	if x.config.Owed == nil || l.Body != nil || !x.isOwn(l) || l.Taken() == 0 {
		return x.digestPack(l, first)
	}
	positions := make([]ledger.Position, l.Taken())
	for i := range positions {
		positions[i] = first + ledger.Position(i)
	}
	proved := x.config.Owed(b, l, positions)
	if proved == nil {
		return x.digestPack(l, first)
	}
	return x.digestEntries(l, first, func(i int) []byte { return proved[i].Entry })
}

// digestPack returns the records of a pack whose entries begin at a position.
func (x *Index) digestPack(l *ledger.Listing, first ledger.Position) ([]digestRecord, error) {
	if l.Taken() == 0 {
		return nil, nil
	} else if l.Body == nil {
		return []digestRecord{{First: first, Count: ledger.Position(l.Taken()), Origin: l.Signer.Hospital}}, nil
	}
	entries, _, err := pack.Open(&l.Pack)
	if err != nil {
		return nil, err
	}
	return x.digestEntries(l, first, func(i int) []byte { return entries[l.Skips.Index(uint64(i))] })
}

// digestEntries is given the encoding of each of a pack's entries that took a position.
func (x *Index) digestEntries(l *ledger.Listing, first ledger.Position, encoded func(nth int) []byte) (records []digestRecord, _ error) {
	digests := make([][]byte, l.Taken())
	var e ledger.Entry
	for i := range digests {
		if err := e.Decode(encoded(i)); err != nil {
			return nil, err
		}
		digests[i] = x.config.Digest(e.Payload, x.isOwn(l))
	}
	size := len(digests)
	if x.isOwn(l) {
		size = recordDigests
	}
	for part := range slices.Chunk(digests, size) {
		r := digestRecord{first, ledger.Position(len(part)), l.Signer.Hospital, part}
		if !slices.ContainsFunc(part, func(d []byte) bool { return !bytes.Equal(d, part[0]) }) {
			r.Digests = [][]byte{part[0]}
		}
		records = append(records, r)
		first += r.Count
	}
	return records, nil
}

// A sample is one of the hospital's packs that has a condition, as all that a bridge appends does.
type sample struct {
	height ledger.Height
	ledger.Listing
}

func (x *Index) offerSample(b *state.Block) {
	for i := 0; i < len(b.Packs) && len(x.samples) < cap(x.samples); i++ {
		if x.isOwn(&b.Packs[i]) && slices.ContainsFunc(b.Summaries[i].Keys, func(k pack.Key) bool { return k.Kind == pack.Conditional }) {
			select {
			case x.samples <- sample{b.Height, b.Packs[i]}:
			default:
			}
		}
	}
}

// watchForMessages has digests kept once the hospital is seen to write messages. So a node that no bridge has asked
// yet is ready to stand in for another, and a hospital with no bridge pays for one pack a second.
func (x *Index) watchForMessages(ctx context.Context) {
	for !x.digests.asked.Load() {
		select {
		case <-ctx.Done():
			return
		case s := <-x.samples:
			if await.Sleep(ctx, sampleEvery) && x.hasMessage(ctx, s) {
				x.digests.asked.Store(true)
			}
		}
	}
}

func (x *Index) hasMessage(ctx context.Context, s sample) bool {
	if s.Body == nil && x.config.HasBody(&s.PackHeader) {
		sampled := func(l *ledger.Listing, _ ledger.Position) bool { return l.Signature == s.Signature }
		span, err := x.config.Log.ReadSome(ctx, s.height, 1, sampled)
		if err != nil {
			return false
		}
		for _, l := range span.Blocks[0].Packs {
			if sampled(&l, 0) {
				s.Listing = l
			}
		}
	}
	records, _ := x.digestPack(&s.Listing, 0) // there will be other samples
	return slices.ContainsFunc(records, func(r digestRecord) bool { return len(bytes.Join(r.Digests, nil)) > 0 })
}
