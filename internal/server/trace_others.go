package server

import (
	"context"
	"maps"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// withholdOthers tells a key that may not read which of its entries conflict, without the entries that prove it.
func withholdOthers(ctx context.Context, res *api.TraceResponse) (*api.TraceResponse, error) {
	if id := caller(ctx); id.Node || id.Reader || len(res.Others) == 0 {
		return res, nil
	}
	answers, err := answersIn(ctx, res)
	if err != nil {
		return nil, wire(err)
	}
	conflicting := slices.Sorted(maps.Keys(res.Others))
	answers = slices.DeleteFunc(answers, func(a packer.Answer) bool { return slices.Contains(conflicting, a.Index) })
	return &api.TraceResponse{
		Acknowledgements: packer.Acknowledgements(answers),
		Untraceable:      append(res.Untraceable, conflicting...),
		Conflicting:      conflicting,
	}, nil
}

// answersIn leaves the commits for the caller to check.
func answersIn(ctx context.Context, res *api.TraceResponse) ([]packer.Answer, error) {
	return packer.ReadAcknowledgements(ctx, res.Acknowledgements, func(context.Context, *ledger.Commit) error { return nil })
}
