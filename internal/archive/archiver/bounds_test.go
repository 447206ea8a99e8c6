package archiver

import (
	"testing"

	"example.com/kestrel/ledger"
)

// A segment is cut by the first block that fills it, and goes on from there to a certificate. Any of its blocks may have one of its own.
func TestTheLargestSegmentFitsAnObject(t *testing.T) {
	block := ledger.MaxOutlineBytes + ledger.MaxBlockBytes + ledger.MaxBlockPacks
	certificates := segmentBlocks * ledger.Size(&ledger.Span{Certificate: ledger.Certificate{Votes: make([]ledger.Vote, ledger.MaxGroupSeats)}})
	if most := segmentBytes + block + ledger.MaxSpanBytes + certificates; most > ledger.MaxObjectBytes {
		t.Errorf("a segment can take %d bytes", most)
	}
}
