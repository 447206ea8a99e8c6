package server

import (
	"context"
	"errors"

	"example.com/kestrel/internal/api"
)

func (f forwarder) Entries(context.Context, *api.EntriesRequest) (*api.ProvedEntries, error) {
	return nil, errors.ErrUnsupported
}
