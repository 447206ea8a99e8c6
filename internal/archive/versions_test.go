package archive

import (
	"bytes"
	"errors"
	"testing"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

func TestAnOverwriteHidesNothingInAVersionedBucket(t *testing.T) {
	s := newSample(t, serveS3(t, nil))
	b := s.bucket.(*s3)
	check(t, b.client.EnableVersioning(t.Context(), b.bucket))
	check(t, errors.Join(b.remove(t.Context(), markerName), s.Mark(t.Context(), marker)))
	s.fill(15)
	for _, kind := range []Kind{Evidence, Outlines, Bodies, charters} {
		objects, err := b.list(t.Context(), string(kind), "", maxListed)
		check(t, err)
		for i, object := range objects { // shorter, as long, and longer
			check(t, b.put(t.Context(), object.name, bytes.Repeat([]byte{1}, int(object.bytes)+i%3-1), true))
		}
	}
	check(t, b.put(t.Context(), markerName, append([]byte(layoutWords), bytes.Repeat([]byte("1"), 64)...), true))

	check(t, s.CheckMarker(t.Context(), marker))
	for h := ledger.Height(1); h <= 15; h++ {
		s.wantBlock(s.reader(), s.log, h)
	}
	audited := 0
	check(t, ReadEvidence(t.Context(), s.address, s.log.ID, func(e *blockstore.Evidence) error {
		audited += len(e.Proposals)
		return nil
	}))
	if audited != 15 {
		t.Errorf("an audit gets %d blocks of 15", audited)
	}
}
