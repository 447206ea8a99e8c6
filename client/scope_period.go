package client

import (
	"context"
	"fmt"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// SetScopeDays sets for how long a patient stays a hospital's, after the hospital's last entry on the patient. It holds for the entries
// that follow. The period changes only once it is seconded: operators of two hospitals have asked, or of the one that has every acceptor.
func (c *Client) SetScopeDays(ctx context.Context, days uint64) (seconded bool, _ error) {
	if days == 0 || days > state.MaxScopeDays {
		return false, fmt.Errorf("%w: a scope lasts from 1 to %d days", ErrInvalid, state.MaxScopeDays)
	}
	s := &submission{client: c.operator, guard: c.operator.currentRules}
	err := s.run(ctx, ledger.Scoping(days))
	return s.seconded, err
}
