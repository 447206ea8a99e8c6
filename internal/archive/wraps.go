package archive

import (
	"cmp"
	"context"
	"slices"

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

// WrappedToAfter returns the archive keys to which log keys were wrapped after a block. Any node can store a false wrap, so that is only a sign.
func (a *Archive) WrappedToAfter(ctx context.Context, block *ledger.Header) (keys []ledger.Hash, err error) {
	listErr := a.each(ctx, wraps, block.Height+1, func(n Name) bool {
		if !(Object{wraps, n}).IsLaterThan(block) {
			return true
		}
		var stored storedWrap
		if err = a.get(ctx, wraps, n, &stored); Unusable(err) { // a majority of the acceptors have each stored a wrap
			err = nil
		} else if err == nil && !slices.Contains(keys, stored.to) {
			keys = append(keys, stored.to)
		}
		return err == nil
	})
	return keys, cmp.Or(err, listErr)
}
