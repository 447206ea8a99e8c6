package client

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/health"
	"example.com/kestrel/ledger"
)

// cancellable guards other replacements, while a node of an earlier release could lead.
func (c *operator) cancellable(name string) guard {
	return func(ctx context.Context, _ ledger.Height) error {
		status, err := c.statuses.status(ctx)
		if err != nil || !health.CancelNeedsCheck(status, name) {
			return err
		}
		actions, _, err := c.actions(ctx)
		if _, onlyVouches := errors.AsType[*VouchesError](err); err != nil && !onlyVouches {
			return err
		}
		if err := health.CheckCancellable(actions, name); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		return nil
	}
}
