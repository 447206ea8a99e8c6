package history

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// A lostHeaderError is a descent that has failed because the archive lacks the header at some height. It wraps errHeadersLost.
type lostHeaderError struct {
	error
	height ledger.Height
}

func (e *lostHeaderError) Unwrap() error { return e.error }

// buried returns a header to which lost headers leave no descent, if the stores show that an honest node has committed it.
// Otherwise it returns why the descent failed, or why it cannot tell. See [archive.Reader.Buried].
func (h *History) buried(ctx context.Context, height ledger.Height, unlinked *lostHeaderError) (*ledger.Header, error) {
	head := h.config.Status().Committed
	header, err := h.archive.Buried(ctx, height, unlinked.height, &head)
	if own, unread := h.store.Header(height); err == nil && unread == nil && *own != *header {
		err = archive.ErrRival
	}
	switch {
	case err == nil:
		return header, nil
	case archive.Unusable(err):
		return nil, unlinked
	case errors.Is(err, archive.ErrRival):
		return nil, fmt.Errorf("%w: %v", unlinked, err) //nolint:errorlint // the want of headers is still the cause
	}
	return nil, fmt.Errorf("block %d: %w: %v", height, errUnlinked, err) //nolint:errorlint // a store that fails shows nothing of its objects
}
