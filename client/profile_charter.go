package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"example.com/kestrel/admin"
	"example.com/kestrel/ledger"
)

// A client that knows only genesis takes the founders for the acceptors, and so can be fooled with the keys of founders who have left.
// So a profile may come with the newest anchored charter. The client then counts that round's acceptors, and takes no earlier round's commit as fresh.

// loadCharter returns nil if there is no such file.
func loadCharter(path string) (*ledger.Charter, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	charter := new(ledger.Charter)
	if err == nil {
		err = ledger.Unmarshal(data, charter)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: get it again from the registrar", path, err)
	}
	return charter, nil
}

// beginAt verifies a profile's charter, which may be nil.
func (v *verifier) beginAt(charter *ledger.Charter) error {
	if charter == nil {
		return nil
	} else if charter.Anchor == nil {
		return errors.New("its charter is not anchored")
	} else if err := v.lineage.Add(charter); err != nil {
		return fmt.Errorf("its charter is not of this log: %w", err)
	}
	v.first = charter
	return nil
}

// checkRecent refuses, as a fresh head, a block of a round that was over when the profile was made.
func (v *verifier) checkRecent(head *ledger.Header) error {
	if head.Round.Less(v.first.Round) {
		return fmt.Errorf("it shows a new commit in round %v, though the profile has the later round %v", head.Round, v.first.Round)
	}
	return nil
}

// describeProfile returns the round that the client began from, or nil if that is genesis.
func (v *verifier) describeProfile() *admin.ProfileCharter {
	if v.first.Anchor == nil {
		return nil
	}
	described := &admin.ProfileCharter{Round: v.first.Round.String()}
	if v.first.Base.Height > 0 {
		described.Began = time.UnixMilli(int64(v.first.Base.Time)).UTC() //nolint:gosec // a time
	}
	return described
}
