// Package pack makes and opens packs: the runs of entries that a hospital signs.
//
// Package ledger defines a pack's signed header. This package defines the two things that the
// header names by hash: the body (body.go), which holds the entries, and the summary (summary.go),
// which is all that ordering needs to know of them. [Check] guarantees that the three agree,
// and nothing here allocates more than the header's bounded sizes say.
package pack

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"example.com/kestrel/ledger"
)

// MaxInlineBytes bounds a pack that rides in its block. On a quiet log that saves a sync, and all the copies.
const MaxInlineBytes = 16 << 10

// An Advance lets a hospital's node judge a condition against its own index. It returns a later mark
// if the key has no entry in between, or the position of an entry that fails the condition, with lost set.
// If it cannot tell, it returns the mark's own position.
type Advance func(key KeyHash, since ledger.Mark) (position ledger.Position, lost bool)

// Make is [MakeLinked] for entries that come with no links.
func Make(log ledger.Hash, key ed25519.PrivateKey, h ledger.PackHeader, entries [][]byte, advance Advance) (*ledger.Pack, ledger.Tree, error) {
	return MakeLinked(log, key, h, entries, make([]ledger.WriterLink, len(entries)), advance)
}

// MakeLinked signs a pack of encoded entries, and returns the tree over them too. Links has the link before each entry, or 0. The caller sets the
// header's Signer, Era, Run, Number and Last, and keeps within the bounds of a pack. Advance is nil unless the signer is a node.
func MakeLinked(log ledger.Hash, key ed25519.PrivateKey, h ledger.PackHeader, entries [][]byte, links []ledger.WriterLink, advance Advance) (*ledger.Pack, ledger.Tree, error) {
	h.Count = uint64(len(entries))
	h.Bytes = uint64(PlainBytes(entries))
	leaves := ledger.LeafHashes(entries)
	summary, err := summarize(&h, entries, leaves, links)
	if err != nil {
		return nil, nil, err
	}
	for i := range summary.Keys {
		if k := &summary.Keys[i]; k.Kind == Conditional && advance != nil {
			var lost bool
			k.Mark.Position, lost = advance(k.Hash, k.Mark)
			if lost {
				k.Kind = Lost
			}
		}
	}
	p := &ledger.Pack{Summary: ledger.Marshal(summary), Body: encodeBody(entries)}
	tree := ledger.NewTree(leaves)
	h.Root = tree.Root()
	h.SummaryHash = sha256.Sum256(p.Summary)
	h.BodyHash = sha256.Sum256(p.Body)
	p.PackHeader = h.Sign(log, key)
	if h.Count == 0 || h.Count > ledger.MaxPackEntries || h.Bytes > ledger.MaxPackBytes {
		return nil, nil, fmt.Errorf("a pack of %d entries and %d bytes is empty or too large", h.Count, h.Bytes)
	}
	return p, tree, nil
}

// Open returns a pack's encoded entries and the tree over them, checked against the header's root.
// It does not check the header's signature.
func Open(p *ledger.Pack) ([][]byte, ledger.Tree, error) {
	entries, err := decodeBody(p)
	if err != nil {
		return nil, nil, fmt.Errorf("pack %d of %s: %w", p.Number, p.Signer.Name, err)
	}
	tree := ledger.NewTree(ledger.LeafHashes(entries))
	if tree.Root() != p.Root {
		return nil, nil, fmt.Errorf("pack %d of %s: its entries differ from its header", p.Number, p.Signer.Name)
	}
	return entries, tree, nil
}

// Check checks a pack whole, as a node must before it says that it holds the pack.
// The signature comes first, so that only an enrolled key can have anything unpacked.
func Check(lineage *ledger.Lineage, p *ledger.Pack) error {
	if err := errors.Join(lineage.CheckPack(&p.PackHeader), p.CheckHashes()); err != nil {
		return err
	}
	entries, tree, err := Open(p)
	if err != nil {
		return err
	}
	said, err := ParseSummary(p)
	if err != nil {
		return err
	}
	found, err := summarize(&p.PackHeader, entries, tree[0], said.links())
	if err == nil && !said.describes(found, p.Signer.Role == ledger.RoleNode) {
		return fmt.Errorf("the summary of pack %d of %s does not describe its entries", p.Number, p.Signer.Name)
	}
	return err
}

// Entries checks every pack of a whole block against its root, and returns the encoded
// entries that take positions, in order.
func Entries(b *ledger.Block) (iter.Seq2[ledger.Position, []byte], error) {
	taken := make([][]byte, 0, min(b.Count, ledger.MaxPackEntries))
	for i := range b.Packs {
		entries, _, err := Open(&b.Packs[i].Pack)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", b.Height, err)
		}
		var from uint64
		for _, skip := range b.Packs[i].Skips {
			taken = append(taken, entries[from:skip.Index]...)
			from = skip.Index + skip.Count
		}
		taken = append(taken, entries[from:]...)
	}
	return func(yield func(ledger.Position, []byte) bool) {
		for i := 0; i < len(taken) && yield(b.First+ledger.Position(i), taken[i]); i++ {
		}
	}, nil
}
