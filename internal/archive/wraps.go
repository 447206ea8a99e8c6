package archive

import (
	"context"

	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/ledger"
)

// wraps holds the log keys, wrapped to the archive key. Each object is one acceptor's, and has every key that the acceptor knew.
// Its name has the height and era at which the acceptor stored it.
const wraps Kind = "keys"

// A storedWrap is what such an object holds.
type storedWrap struct {
	to      ledger.Hash // the archive key's public half
	wrapped []byte
}

func (w *storedWrap) Code(c *ledger.Codec) {
	w.to.Code(c)
	c.Bytes(&w.wrapped)
}

// PutWrap stores some log keys, wrapped to an archive key. The caller checks the marker.
func (a *Archive) PutWrap(ctx context.Context, to ledger.Hash, keys []logkey.Key, at *ledger.Header) (Name, error) {
	wrapped, err := logkey.Wrap(to, a.log, keys)
	if err != nil {
		return Name{}, err
	}
	return a.put(ctx, wraps, nameAt(at.Height, at.Round.Generation.Era()), &storedWrap{to, wrapped})
}

// CheckWrap reads back a wrap that this process has stored. No one can check another's.
func (a *Archive) CheckWrap(ctx context.Context, n Name) error {
	_, err := a.getBytes(ctx, wraps, n)
	return err
}
