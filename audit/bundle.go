package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"example.com/kestrel/ledger"
)

// A bundle is records one after another, with no header and no index:
//
//	"KEV1" | length of body (4) | body | CRC-32C of body (4)
//
// A reader passes over whatever is not a whole record and looks for the next
// marker. That is safe because evidence carries its own signatures, and it
// means that a bundle can be appended to after a crash, or joined to another,
// with no repair.
const (
	// BundleMarker begins every record, and so every bundle.
	BundleMarker = "KEV1"
	// BundleSuffix ends the name of a bundle's file.
	BundleSuffix = ".evidence"

	headBytes       = len(BundleMarker) + 4
	maxBodyBytes    = 16 << 20
	maxRecordBlocks = 4096
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Record is one item of a bundle. Exactly one field is set.
type Record struct {
	Charter *ledger.Charter
	// Commit need not stand alone: it may have gaps, no proposals or a zero
	// certificate, and other records may supply what it lacks.
	Commit    *ledger.Commit
	Statement *ledger.Statement
}

// AppendRecord adds r to a bundle. A long commit becomes several records, of
// which the last has the certificate.
func AppendRecord(bundle []byte, r Record) []byte {
	for r.Commit != nil && len(r.Commit.Proposals) > maxRecordBlocks {
		proposals := r.Commit.Proposals
		bundle = AppendRecord(bundle, Record{Commit: &ledger.Commit{Proposals: proposals[:maxRecordBlocks]}})
		r.Commit = &ledger.Commit{Proposals: proposals[maxRecordBlocks:], Certificate: r.Commit.Certificate}
	}
	bundle = binary.BigEndian.AppendUint32(append(bundle, BundleMarker...), uint32(ledger.Size(&r)))
	start := len(bundle)
	bundle = ledger.Append(bundle, &r)
	return binary.BigEndian.AppendUint32(bundle, crc32.Checksum(bundle[start:], castagnoli))
}

// ReadBundle calls each for every whole record, and counts the bytes that it
// passed over. It checks no signature.
func ReadBundle(bundle io.Reader, each func(Record)) (skipped int64, err error) {
	scanner := bufio.NewScanner(bundle)
	scanner.Buffer(make([]byte, 64<<10), headBytes+maxBodyBytes+crc32.Size)
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		at, size := findRecord(data, atEOF)
		skipped += int64(at)
		if size == 0 {
			return at, nil, nil
		}
		return at + size, data[at : at+size], nil
	})
	for scanner.Scan() {
		var r Record
		record := scanner.Bytes()
		if ledger.Unmarshal(slices.Clone(record[headBytes:len(record)-crc32.Size]), &r) != nil {
			skipped += int64(len(record))
			continue
		}
		each(r)
	}
	return skipped, scanner.Err()
}

// findRecord returns the offset and size of the first whole record. With a
// size of 0, no record begins before the offset, and more data is needed.
func findRecord(data []byte, atEOF bool) (at, size int) {
	for ; at < len(data); at++ {
		rest := data[at:]
		if len(rest) < headBytes && !atEOF {
			return at, 0
		}
		if len(rest) < headBytes || !bytes.HasPrefix(rest, []byte(BundleMarker)) {
			continue
		}
		length := binary.BigEndian.Uint32(rest[len(BundleMarker):])
		end := headBytes + int(length)
		switch whole := end+crc32.Size <= len(rest); {
		case length > maxBodyBytes:
		case !whole && !atEOF:
			return at, 0
		case whole && crc32.Checksum(rest[headBytes:end], castagnoli) == binary.BigEndian.Uint32(rest[end:]):
			return at, end + crc32.Size
		}
	}
	return at, 0
}

// The kinds of record. The numbers are part of the format.
const (
	recordCharter uint8 = iota + 1
	recordCommit
	recordStatement
)

// Code codes the record's body.
func (r *Record) Code(c *ledger.Codec) {
	var kind uint8
	switch {
	case r.Charter != nil:
		kind = recordCharter
	case r.Commit != nil:
		kind = recordCommit
	case r.Statement != nil:
		kind = recordStatement
	}
	ledger.Byte(c, &kind)
	switch kind {
	case recordCharter:
		ledger.Pointer(c, &r.Charter)
	case recordCommit:
		if c.Decoding() {
			r.Commit = new(ledger.Commit)
		}
		codeChain(c, &r.Commit.Proposals)
		r.Commit.Certificate.Code(c)
	case recordStatement:
		ledger.Pointer(c, &r.Statement)
	default:
		c.Reject("unknown kind of record")
	}
}

// codeChain leaves out of each proposal what follows from the one before,
// which saves two fifths of the evidence that must be kept for ever.
func codeChain(c *ledger.Codec, chain *[]ledger.Proposal) {
	var last *ledger.Proposal
	ledger.Each(c, chain, func(p *ledger.Proposal) {
		whole := !c.Decoding() && (last == nil || p.Header != following(last, p.Header))
		c.Bool(&whole)
		switch {
		case whole:
			p.Code(c)
		case last == nil:
			c.Reject("a chain begins with a short proposal")
		default:
			codeShort(c, p, last)
		}
		last = p
	})
}

// following returns h with the fields that parent fixes within a round.
func following(parent *ledger.Proposal, h ledger.Header) ledger.Header {
	h.Round, h.Charter = parent.Round, parent.Charter
	h.Height, h.Parent, h.First = parent.Height+1, parent.Hash(), parent.End()
	return h
}

// codeShort codes the fields of a proposal that its parent does not fix.
func codeShort(c *ledger.Codec, p, parent *ledger.Proposal) {
	if c.Decoding() {
		p.Header = following(parent, p.Header)
	}
	p.Skip.Code(c)
	ledger.Uint64(c, &p.Count)
	ledger.Uint64(c, &p.Time)
	p.Root.Code(c)
	p.Nonces.Code(c)
	p.Control.Code(c)
	p.Signature.Code(c)
}
