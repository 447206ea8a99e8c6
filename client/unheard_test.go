package client

import (
	"errors"
	"testing"

	"example.com/kestrel/ledger"
)

func TestNoEntryThatAddedNothingPassesForSettled(t *testing.T) {
	ignore := func(*ledger.Receipt, error) {}
	ended := func(err error) <-chan answer[*ledger.Receipt] {
		result := make(chan answer[*ledger.Receipt], 1)
		result <- answer[*ledger.Receipt]{err: err}
		return result
	}
	var u unheard
	u.add(ended(ErrUnavailable), 1) // it was never sent
	if err := u.tell(ignore); err == nil || Retryable(err) {
		t.Errorf("an entry that was never sent is reported as %v", err)
	}
	u.note(ErrConditionFailed) // it was sent again by a call that has ended since
	if err := u.tell(ignore); !errors.Is(err, ErrConditionFailed) {
		t.Errorf("a refusal between two calls is reported as %v", err)
	}
	u.add(ended(ErrConditionFailed), MaxInFlightBytes)
	u.add(ended(nil), 1)
	if err := u.tell(ignore); !errors.Is(err, ErrOutcomeUnknown) || Retryable(err) {
		t.Errorf("a result that was dropped is reported as %v", err)
	}
	if err := u.tell(ignore); err != nil || u.bytes != 0 {
		t.Errorf("with nothing to tell, it keeps %d bytes and reports %v", u.bytes, err)
	}
}
