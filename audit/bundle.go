package audit

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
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
	// maxWastedBytes bounds the checksums of false records, beyond one pass over the input.
	maxWastedBytes = 64 * maxBodyBytes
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

// errJunk reports input that was made to be slow to read.
var errJunk = errors.New("it is full of false records, and is no evidence bundle")

// ReadBundle calls each for every whole record, and counts the bytes that it passed over. It checks
// no signature. It gives up on input that has far more false records than any damage could leave.
func ReadBundle(bundle io.Reader, each func(Record)) (skipped int64, err error) {
	scanner := bufio.NewScanner(bundle)
	budget := int64(maxWastedBytes)
	scanner.Buffer(make([]byte, 64<<10), headBytes+maxBodyBytes+crc32.Size)
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		at, size := findRecord(data, atEOF, &budget)
		skipped += int64(at)
		budget += int64(at + size)
		switch {
		case size > 0:
			return at + size, data[at : at+size], nil
		case budget < 0:
			return 0, nil, errJunk
		}
		return at, nil, nil
	})
	for scanner.Scan() {
		if r, err := decodeRecord(scanner.Bytes()); err != nil {
			skipped += int64(len(scanner.Bytes()))
		} else {
			each(r)
		}
	}
	return skipped, scanner.Err()
}

func decodeRecord(record []byte) (r Record, _ error) {
	err := ledger.Unmarshal(slices.Clone(record[headBytes:len(record)-crc32.Size]), &r)
	return r, err
}

// findRecord returns the offset and size of the first whole record. With a size of 0, no record begins
// before the offset, and more data is needed, or the bytes checksummed in vain have used up the budget.
func findRecord(data []byte, atEOF bool, budget *int64) (at, size int) {
	for ; at < len(data) && *budget+int64(at) >= 0; at++ {
		rest := data[at:]
		switch size := claimedSize(rest); {
		case (len(rest) < headBytes || size > len(rest)) && !atEOF:
			return at, 0
		case size == 0 || size > len(rest):
		case isIntact(rest[:size]):
			return at, size
		default:
			*budget -= int64(size)
		}
	}
	return at, 0
}

// claimedSize returns that of the record which data seems to begin with, or 0.
func claimedSize(data []byte) int {
	if len(data) < headBytes || !bytes.HasPrefix(data, []byte(BundleMarker)) {
		return 0
	}
	if length := binary.BigEndian.Uint32(data[len(BundleMarker):]); length <= maxBodyBytes {
		return headBytes + int(length) + crc32.Size
	}
	return 0
}

func isIntact(record []byte) bool {
	end := len(record) - crc32.Size
	return crc32.Checksum(record[headBytes:end], castagnoli) == binary.BigEndian.Uint32(record[end:])
}

// readExactly is ReadBundle for what a peer has sent, which has no excuse for damage.
func readExactly(bundle []byte, each func(Record)) error {
	for len(bundle) > 0 {
		size := claimedSize(bundle)
		if size == 0 || size > len(bundle) || !isIntact(bundle[:size]) {
			return fmt.Errorf("%w: a damaged record", ledger.ErrMalformed)
		}
		r, err := decodeRecord(bundle[:size])
		if err != nil {
			return err
		}
		each(r)
		bundle = bundle[size:]
	}
	return nil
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
	h.Round = parent.Round
	h.Charter = parent.Charter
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
