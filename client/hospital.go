package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/health"
	"example.com/kestrel/ledger"
)

// RemoveHospital has the log refuse a hospital's keys, for good. Its entries stay. That holds only once it is seconded: operators of
// two other hospitals have asked, or of the one that has every acceptor. Its seated nodes go on until [Client.UnseatHospital].
func (c *Client) RemoveHospital(ctx context.Context, hospital string) (seconded bool, _ error) {
	return c.operator.markHospital(ctx, hospital, ledger.MarkRemoved)
}

// KeepHospital takes back the ask of this client's hospital that another be removed.
func (c *Client) KeepHospital(ctx context.Context, hospital string) error {
	_, err := c.operator.markHospital(ctx, hospital, ledger.MarkKept)
	return err
}

func (c *operator) markHospital(ctx context.Context, hospital, mark string) (seconded bool, _ error) {
	if err := enrol.CheckName("hospital", hospital); err != nil {
		return false, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s := &submission{client: c, guard: c.takesFrom9("the removal of a hospital")}
	err := s.run(ctx, ledger.MarkingHospital(hospital, mark))
	return s.seconded, err
}

// UnseatHospital gives the roles of a hospital's members to other hospitals' live spares, as [Client.Replace] does.
// It fails, after making the swaps that it can, unless all the hospital's members are then released or have never had a seat.
func (c *Client) UnseatHospital(ctx context.Context, hospital string, report func(Progress)) ([]Swap, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	} else if !status.Fresh {
		return nil, fmt.Errorf("%w: no node could say who has the seats now", ErrUnavailable)
	}
	swaps, lacking := health.Successors(status, hospital)
	var leavers []string
	for _, m := range status.Members {
		if m.Hospital == hospital && slices.Contains([]string{"leaving", "withdrawing"}, m.Standing) {
			leavers = append(leavers, m.Name)
		}
	}
	if len(swaps) > 0 {
		if _, err := c.Replace(ctx, swaps, report); err != nil {
			return nil, err
		}
	}
	switch {
	case len(lacking) > 0:
		return swaps, fmt.Errorf("%w: no live spare may take the roles of %s: start one at another hospital and repeat this, or run kestrel member remove",
			ErrUnavailable, strings.Join(lacking, ", "))
	case len(leavers) > 0:
		return swaps, fmt.Errorf("%w: the log has yet to release %s: repeat this later", ErrUnavailable, strings.Join(leavers, ", "))
	}
	return swaps, nil
}
