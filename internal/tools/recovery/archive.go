package recovery

import (
	"context"
	"errors"

	"example.com/kestrel/ledger"
)

// archived is an archive as a survivor.
type archived struct{}

func openArchive(context.Context, string, *ledger.Lineage) (*archived, error) {
	return nil, errors.New("a recovery cannot read one yet")
}

func (*archived) read(context.Context, ledger.Height) (*ledger.Span, error) { return nil, nil }

func (*archived) starts(context.Context) ([]start, error) { return nil, nil }
