package pack

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/ledger"
)

// maxSequence keeps sums of sequence numbers from wrapping.
const maxSequence = math.MaxInt64

// A Summary is what the replicated state needs to know of a pack's entries. The leader sends it to
// every node, so it is coded tightly: about 48 bytes for an entry that has a key and a run to itself.
// It stays out of evidence, since a patient's id can be guessed from its hash.
type Summary struct {
	Systems []string
	Runs    []Run // cover the entries, in order
	Keys    []Key // one for each entry
}

// A Run is entries of one writer that are neighbours in the pack, and have consecutive sequence numbers.
// The log takes a run whole, or skips it whole.
type Run struct {
	System       uint64 // an index into Systems
	Writer       WriterID
	First, Count uint64
	Before       ledger.WriterLink // that the writer's session must have, or 0 if any will do; the packer is believed about it
	Adds         ledger.WriterLink // to the session's link: the link of the run's entries alone
}

// leadsTo reports whether an entry that comes with the given link may go at the end of the run.
func (r *Run) leadsTo(link ledger.WriterLink) bool {
	return link == 0 || (r.Before != 0 || r.First == 1) && link == r.Before+r.Adds
}

// A WriterID stands for a writer's id, whatever its length.
//
// An id may end in "@POSITION": the log's length, or less, when the id was made
// up. That date lets a bounded table tell an expired writer from a new one,
// because the table need only remember the latest date that it has forgotten.
type WriterID struct {
	Hash [16]byte
	Date uint64 // the position plus one, or 0 if the id has none
}

// HashWriter returns what stands for a writer's id.
func HashWriter(id string) WriterID {
	w := WriterID{Hash: HashKey(id)}
	if at := strings.LastIndexByte(id, '@'); at >= 0 {
		if date, err := strconv.ParseUint(id[at+1:], 10, 63); err == nil {
			w.Date = date + 1
		}
	}
	return w
}

// A KeyHash stands for an entry's key.
type KeyHash = [16]byte

// HashKey returns the first half of the key's SHA-256.
func HashKey(key string) KeyHash {
	var scratch [ledger.MaxStringBytes]byte
	sum := sha256.Sum256(append(scratch[:0], key...))
	return KeyHash(sum[:])
}

// A Key is what a summary says of one entry's key and condition.
type Key struct {
	Kind KeyKind
	Hash KeyHash
	Mark ledger.Mark
}

// A KeyKind says which of a Key's fields count.
type KeyKind uint8

// The numbers are part of the format.
const (
	NoKey       KeyKind = 0
	Keyed       KeyKind = 1 // the entry has a key, and no condition
	Conditional KeyKind = 2 // Mark is the entry's, or a later one if the packer has found no such key in between
	Lost        KeyKind = 3 // the packer has found the key at Mark, which fails the entry's condition
)

// summarize checks the entries, and that the header's signer may send them.
func summarize(h *ledger.PackHeader, entries [][]byte, leaves []ledger.Hash, links []ledger.WriterLink) (*Summary, error) {
	s := &Summary{Runs: make([]Run, 0, len(entries)), Keys: make([]Key, len(entries))}
	systems := map[string]uint64{}
	var e, previous ledger.Entry
	for i, encoded := range entries {
		if err := e.Decode(encoded); err != nil {
			return nil, fmt.Errorf("%w: %w", ledger.ErrEntry, err)
		}
		if err := e.Check(); err != nil {
			return nil, err
		}
		if !h.SpeaksFor(&e) || e.Sequence > maxSequence {
			return nil, fmt.Errorf("%w: %s of %s may not sign for %s of %s, or the sequence number is not below 2^63",
				ledger.ErrEntry, h.Signer.Name, h.Signer.Hospital, e.System, e.Origin)
		}
		consecutive := e.System == previous.System && e.Writer == previous.Writer && e.Sequence == previous.Sequence+1
		if !consecutive || !s.Runs[len(s.Runs)-1].leadsTo(links[i]) {
			system, known := systems[e.System]
			if !known {
				system = uint64(len(s.Systems))
				systems[e.System] = system
				s.Systems = append(s.Systems, e.System)
			}
			s.Runs = append(s.Runs, Run{System: system, Writer: HashWriter(e.Writer), First: e.Sequence, Before: links[i]})
		}
		run := &s.Runs[len(s.Runs)-1]
		run.Count++
		run.Adds = run.Adds.Add(leaves[i])
		if e.Condition != nil {
			s.Keys[i] = Key{Conditional, HashKey(e.Key), *e.Condition}
		} else if e.Key != "" {
			s.Keys[i] = Key{Kind: Keyed, Hash: HashKey(e.Key)}
		}
		previous = e
	}
	return s, nil
}

// links returns, for each entry, the link that the summary gives before it, or 0.
func (s *Summary) links() []ledger.WriterLink {
	links := make([]ledger.WriterLink, len(s.Keys))
	var index uint64
	for i := range s.Runs {
		links[index] = s.Runs[i].Before
		index += s.Runs[i].Count
	}
	return links
}

// describes reports whether s is the true summary, apart from conditions that a node has judged.
// A hospital's own node is believed about those.
func (s *Summary) describes(found *Summary, byNode bool) bool {
	return slices.Equal(s.Systems, found.Systems) && slices.Equal(s.Runs, found.Runs) &&
		slices.EqualFunc(s.Keys, found.Keys, func(said, k Key) bool {
			if k.Kind != Conditional || !byNode {
				return said == k
			}
			return said.Kind >= Conditional && said.Hash == k.Hash && said.Mark.Era == k.Mark.Era && said.Mark.Position >= k.Mark.Position
		})
}

// ParseSummary decodes a pack's summary, and requires that it covers exactly the pack's entries.
func ParseSummary(p *ledger.Pack) (*Summary, error) {
	s := new(Summary)
	if err := ledger.Unmarshal(p.Summary, s); err != nil {
		return nil, fmt.Errorf("the summary of pack %d of %s: %w", p.Number, p.Signer.Name, err)
	}
	var count uint64
	sound := true
	for i := range s.Runs {
		r := &s.Runs[i]
		numbered := r.First > 0 && r.First <= maxSequence
		counted := r.Count > 0 && r.Count <= p.Count
		sound = sound && r.System < uint64(len(s.Systems)) && numbered && counted
		count += r.Count
	}
	if !sound || count != p.Count || uint64(len(s.Keys)) != p.Count || len(s.Systems) > len(s.Runs) {
		return nil, fmt.Errorf("the summary of pack %d of %s does not cover its entries", p.Number, p.Signer.Name)
	}
	return s, nil
}

// HasKey reports whether a pack's summary gives any entry the key. A summary holds its keys' hashes as they are,
// so nearly every pack is ruled out by a search of its bytes, without being parsed.
func HasKey(p *ledger.Pack, key KeyHash) (bool, error) {
	if len(p.Summary) > 0 && !bytes.Contains(p.Summary, key[:]) {
		return false, nil
	}
	s, err := ParseSummary(p)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(s.Keys, func(k Key) bool { return k.Hash == key }), nil
}

// Reserve is for a decoder that is about to parse a pack's summary, in which one byte can stand for a whole Key.
func Reserve(c *ledger.Codec, p *ledger.Pack) bool {
	return c.Reserve(p.Count, reflect.TypeFor[Key]().Size())
}

func (s *Summary) Code(c *ledger.Codec) {
	codeList(c, &s.Systems, c.String)
	codeList(c, &s.Runs, func(r *Run) {
		ledger.Varint(c, &r.System)
		r.Writer.Code(c)
		ledger.Varint(c, &r.First)
		// The count shares a number with the one bit that says whether a link follows.
		shape := r.Count<<1 | min(uint64(r.Before), 1)
		ledger.Varint(c, &shape)
		if c.Decoding() {
			r.Count = shape >> 1
		}
		if shape&1 != 0 {
			ledger.Uint64(c, &r.Before)
			if r.Before == 0 {
				c.Reject("a run's link is given, and is zero")
			}
		}
		ledger.Uint64(c, &r.Adds)
	})
	codeList(c, &s.Keys, func(k *Key) {
		ledger.Byte(c, &k.Kind)
		if k.Kind > Lost {
			c.Reject("unknown kind of key")
		}
		if k.Kind != NoKey {
			c.Fixed(k.Hash[:])
		}
		if k.Kind >= Conditional {
			ledger.Varint(c, &k.Mark.Era)
			ledger.Varint(c, &k.Mark.Position)
		}
	})
}

func (w *WriterID) Code(c *ledger.Codec) {
	c.Fixed(w.Hash[:])
	ledger.Varint(c, &w.Date)
}

// codeList codes a list of at most one element for each entry of a pack. Each element takes a
// byte or more, so a false length allocates no more than a fixed multiple of the summary's size.
func codeList[T any](c *ledger.Codec, list *[]T, code func(*T)) {
	n := uint64(len(*list))
	ledger.Varint(c, &n)
	if c.Decoding() {
		if n > ledger.MaxPackEntries || n > uint64(c.Left()) {
			c.Reject("a list is too long")
			return
		}
		*list = make([]T, n)
	}
	for i := range *list {
		code(&(*list)[i])
	}
}
