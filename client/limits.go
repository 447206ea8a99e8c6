package client

import (
	"context"
	"fmt"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// SetLimit sets a limit that the whole log shares, to a count or to a time in seconds. With a nil value each node goes by its own setting again.
// That holds only once it is seconded: operators of two hospitals have asked, or of the one that has every acceptor. The status lists the limits.
func (c *Client) SetLimit(ctx context.Context, name string, value *uint64) (seconded bool, _ error) {
	kind, limit := state.LimitKindOf(name), state.Limit{Name: name, Value: state.Unset}
	switch {
	case kind == nil:
		return false, fmt.Errorf("%w: a log has no limit named %q", ErrInvalid, name)
	case value == nil:
	case *value < kind.Least || *value > kind.Most:
		return false, fmt.Errorf("%w: %s is from %d to %d", ErrInvalid, name, kind.Least, kind.Most)
	default:
		limit.Value = *value
	}
	s := &submission{client: c.operator, guard: c.operator.takesFrom9("shared limits")}
	err := s.run(ctx, limit.Command())
	return s.seconded, err
}

// takesFrom9 names the step, where an earlier log would call the command malformed.
func (c *operator) takesFrom9(what string) guard {
	return func(ctx context.Context, _ ledger.Height) error {
		status, err := c.statuses.status(ctx)
		if err == nil && status.Fresh && status.Protocol >= ledger.FirstProtocol && status.Protocol < ledger.Protocol9 {
			return fmt.Errorf("%w: the log takes %s only from protocol version 9: run kestrel upgrade 9 first", ErrInvalid, what)
		}
		return nil
	}
}
