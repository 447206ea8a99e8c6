package kept

import (
	"bytes"
	"errors"
	"fmt"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// ReadExhibit is [audit.ReadExhibit] for a reader that can ask the exhibit's sender for charters.
// An exhibit leaves out long stretches of the lineage, so only a reader that fetches those can tell a fork from a bad proof.
// fetch must add the charters of a commit to the lineage, or to its trunk.
func ReadExhibit(lineage *ledger.Lineage, exhibit []byte, fetch func(*ledger.Commit) error) ([]*ledger.Commit, error) {
	commits, err := audit.ReadExhibit(lineage, exhibit)
	if !errors.Is(err, ledger.ErrUnknownCharter) {
		return commits, err
	}
	// That error comes only once the exhibit is known to be well formed, and to hold few commits.
	var unfetched error
	_, _ = audit.ReadBundle(bytes.NewReader(exhibit), func(r audit.Record) {
		if r.Commit != nil && unfetched == nil {
			unfetched = fetch(r.Commit)
		}
	})
	if unfetched != nil {
		return nil, fmt.Errorf("%w; %v", err, unfetched) //nolint:errorlint // a failed fetch is no refusal of the caller's call
	}
	return audit.ReadExhibit(lineage, exhibit)
}
