package archive

import (
	"context"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// These kinds hold signed batches of the records of access, which package disclosure verifies.
// In place of a height, an object's name has the second in which it was stored, by its writer's clock.
const (
	Records    Kind = "records"    // every batch, in small objects, soon after it is signed
	OldRecords Kind = "oldrecords" // the batches that acceptors drop, in large objects

	maxRecordsBytes = 4 << 20
)

// encodedBatches is what such an object holds.
type encodedBatches [][]byte

func (b *encodedBatches) Code(c *ledger.Codec) { ledger.Each(c, (*[][]byte)(b), c.Bytes) }

// Second returns what stands for a time in the name of an object of records.
func Second(t time.Time) ledger.Height { return ledger.Height(max(t.Unix(), 1)) }

// PutRecords stores encoded batches. It fails unless the store gives them back.
func (a *Archive) PutRecords(ctx context.Context, kind Kind, batches [][]byte) error {
	now := Second(time.Now())
	n, err := a.put(ctx, kind, Name{Range: disk.Range{Low: now, High: now}}, (*encodedBatches)(&batches))
	if err == nil {
		_, err = a.GetRecords(ctx, kind, n)
	}
	return err
}

// ListRecords returns, in order, some of the objects whose names follow the given one. It returns none at the end.
func (a *Archive) ListRecords(ctx context.Context, kind Kind, after Name, limit int) (names []Name, _ error) {
	c := &cursor{bucket: a.bucket, kind: kind, after: after.path(kind), limit: limit}
	for len(names) < limit {
		if more, err := c.next(ctx); !more {
			return names, err
		}
		names = append(names, c.name)
	}
	return names, nil
}

// GetRecords returns an object's encoded batches, unverified.
func (a *Archive) GetRecords(ctx context.Context, kind Kind, n Name) ([][]byte, error) {
	var batches encodedBatches
	err := a.get(ctx, kind, n, &batches)
	return batches, err
}
