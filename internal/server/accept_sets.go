package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
)

// AcceptSets obeys only this node's own hospital, since other nodes then count this one as that hospital's word on the sets.
func (s *adminServer) AcceptSets(ctx context.Context, req *api.AcceptSetsRequest) (*api.AcceptSetsResponse, error) {
	operator := caller(ctx)
	if operator.Hospital != s.credentials.Hospital {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("only an operator of this node's hospital may accept sets of patients for it"))
	} else if s.scopes == nil {
		return nil, wire(errNoScopes)
	} else if err := s.scopes.Accept(req.GetHolder()); err != nil {
		return nil, wire(invalid("%s: %w", s.credentials.Name, err))
	}
	s.logger.Warn("an operator accepts one node's copy of the sets of patients", "operator", operator.Name, "holder", req.GetHolder())
	return &api.AcceptSetsResponse{}, nil
}
