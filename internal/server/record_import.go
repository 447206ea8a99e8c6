package server

import (
	"context"
	"errors"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/ledger"
)

func (k keeper) ImportRecords(ctx context.Context, req *api.ImportRecordsRequest) (*api.ImportRecordsResponse, error) {
	res := new(api.ImportRecordsResponse)
	return res, k.activity.use(ctx, func(ctx context.Context) error {
		status, err := k.freshness.freshStatus(ctx)
		if err != nil {
			return err
		}
		membership := status.Membership
		if self := membership.Member(k.credentials.Key); self == nil || !self.Acceptor {
			return errKeepsNone
		} else if membership.Protocol < ledger.Protocol9 { // an acceptor may yet run a program that would pass over these records
			return invalid("importing records of access needs protocol version 9: keep the folder, and run kestrel upgrade 9")
		}
		hasLeft := func(node *ledger.Enrolment) bool {
			return membership.Revokes(node.Key, node.Hospital) || membership.Released(node.Key) || k.forkDetector.Barred(node.Key)
		}
		count, err := k.records.Import(ctx, caller(ctx), req.Batches, hasLeft)
		res.Imported = uint64(count) //nolint:gosec // a count
		if errors.Is(err, disclosure.ErrRefused) {
			return invalid("%w", err)
		}
		return err
	})
}
