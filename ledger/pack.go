package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
)

// PackWindow is how far a pack's last height may lie ahead of the block that lists the pack.
const PackWindow Height = 4096

// A PackHeader is a hospital's one signature on many entries. The signer, or packer, is
// one of the hospital's nodes, or one of its systems that has a writer's enrolment.
type PackHeader struct {
	Signer Enrolment
	Era    uint64
	Run    uint64 // drawn at random by each process that makes packs
	Number uint64 // counts the run's packs, from 1
	Last   Height // no higher block may list the pack

	Count uint64 // of entries
	Bytes uint64 // of their encodings, with four for the length of each
	Root  Hash   // the RFC 6962 root of the entries

	SummaryHash, BodyHash Hash // plain SHA-256

	Signature Signature
}

// ID names the pack. It covers the signature and the enrolment.
func (h *PackHeader) ID() Hash { return digest(kindPackID, h) }

// Sign returns the header, signed for the given log with the key of its Signer.
func (h PackHeader) Sign(log Hash, private ed25519.PrivateKey) PackHeader {
	h.Signature = sign(private, h.message(log))
	return h
}

// CheckPack requires a pack header that is within bounds, and signed by an enrolled node or writer.
func (l *Lineage) CheckPack(h *PackHeader) error {
	if err := errors.Join(h.checkBounds(), l.checkSigner(&h.Signer, l.Root(h.Era))); err != nil {
		return err
	}
	return verify(h.Signer.Key, h.message(l.id), h.Signature)
}

// maxSigners bounds the enrolments that a lineage remembers as verified.
const maxSigners = 4096

type signer struct {
	Enrolment
	root Key
}

// checkSigner verifies an enrolment once, and not for each of its packs.
func (l *Lineage) checkSigner(e *Enrolment, root Key) error {
	l.mu.RLock()
	known := l.signers[signer{*e, root}]
	l.mu.RUnlock()
	if known {
		return nil
	}
	role := RoleNode
	if e.Role == RoleWriter {
		role = RoleWriter
	}
	if err := e.Verify(root, role); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.signers == nil || len(l.signers) >= maxSigners {
		l.signers = map[signer]bool{}
	}
	l.signers[signer{*e, root}] = true
	return nil
}

func (h *PackHeader) checkBounds() error {
	if h.Count == 0 || h.Count > MaxPackEntries || h.Bytes > MaxPackBytes {
		return fmt.Errorf("a pack of %d entries and %d bytes is empty or too large", h.Count, h.Bytes)
	}
	return nil
}

// SpeaksFor reports whether the pack's signer may send the entry. A node speaks
// for every system of its hospital, and a writer only for itself.
func (h *PackHeader) SpeaksFor(e *Entry) bool {
	return e.Origin == h.Signer.Hospital && (h.Signer.Role == RoleNode || e.System == h.Signer.Name)
}

// Holds reports whether path shows that the pack has leaf at index.
func (h *PackHeader) Holds(index uint64, leaf Hash, path []Hash) bool {
	return includes(h.Root, h.Count, index, leaf, path)
}

// Holds is [PackHeader.Holds] for one of many entries. The memo may be nil.
func (m *PathMemo) Holds(h *PackHeader, index uint64, leaf Hash, path []Hash) bool {
	return m.includes(h.Root, h.Count, index, leaf, path)
}

func (h *PackHeader) message(log Hash) []byte {
	return message(kindPack, func(c *Codec) {
		log.Code(c)
		h.codeClaim(c)
	})
}

func (h *PackHeader) codeClaim(c *Codec) {
	h.Signer.Code(c)
	Uint64(c, &h.Era)
	Uint64(c, &h.Run)
	Uint64(c, &h.Number)
	Uint64(c, &h.Last)
	Uint64(c, &h.Count)
	Uint64(c, &h.Bytes)
	h.Root.Code(c)
	h.SummaryHash.Code(c)
	h.BodyHash.Code(c)
}

func (h *PackHeader) Code(c *Codec) {
	h.codeClaim(c)
	h.Signature.Code(c)
}

// A Pack is a run of one hospital's entries. Only nodes and clients interpret its summary and
// its body, so a verifier of receipts needs neither.
type Pack struct {
	PackHeader
	Summary []byte // what ordering needs to know of the entries: writers, sequence numbers, keys, conditions
	Body    []byte // the entries, perhaps compressed; nil where the pack travels without them
}

// CheckHashes requires the summary that the header names, and also the body if there is one.
func (p *Pack) CheckHashes() error {
	if sha256.Sum256(p.Summary) != p.SummaryHash || p.Body != nil && sha256.Sum256(p.Body) != p.BodyHash {
		return fmt.Errorf("the summary or the body of pack %d of %s differs from its header", p.Number, p.Signer.Name)
	}
	return p.checkBounds()
}

func (p *Pack) Code(c *Codec) {
	p.PackHeader.Code(c)
	c.Bytes(&p.Summary)
	c.Bytes(&p.Body)
}
