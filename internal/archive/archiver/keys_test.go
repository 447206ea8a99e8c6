package archiver

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/ledger"
)

func keysOf(status *paxos.Status, ring logkey.Ring, issued ledger.Hash) *keys {
	return newKeys(&Config{Status: func() *paxos.Status { return status }, Keys: ring, ArchiveKey: issued})
}

func TestANodeJudgesNothingByAKeyThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		present, lacked, candidate, recovered := logkey.New(), logkey.New(), logkey.New(), logkey.New()
		status := &paxos.Status{Following: true, Membership: &state.Membership{Sealing: state.Sealing{
			ArchiveKeys: []ledger.Hash{{1}}, LogKeys: []state.LogKey{{ID: lacked.ID(), Height: 1}, {ID: present.ID(), Height: 2}},
		}}}
		k := keysOf(status, logkey.Ring{}.With(false, present, candidate).With(true, recovered), ledger.Hash{})
		want := func(when string, key logkey.Key, want error) {
			t.Helper()
			if got, err := k.Opening(t.Context(), nil, key.ID()); !errors.Is(err, want) || err == nil && got != key || archive.Unusable(err) != archive.Unusable(want) {
				t.Errorf("%s: %v, want %v", when, err, want)
			}
		}
		want("the present key", present, nil)
		want("a recovery's key", recovered, nil)
		want("a recorded key that it lacks", lacked, archive.ErrNoKey)
		want("a key that the log may be about to record", candidate, archive.ErrNoKey)
		time.Sleep(2 * strayAfter)
		want("a recorded key that it has long lacked", lacked, archive.ErrNoKey)
		want("a key that the log has never recorded", candidate, archive.ErrWithheld)
		status.Following = false
		want("the same, while the node is behind", candidate, archive.ErrNoKey)
	})
}

func TestANodeOfASealedConsortiumStoresNothingBeforeTheFirstKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		status := &paxos.Status{Membership: new(state.Membership)}
		if key, err := keysOf(status, nil, ledger.Hash{}).Sealing(t.Context()); key != nil || err != nil {
			t.Errorf("in a log that is in the clear: %v, %v", key, err)
		}
		if _, err := keysOf(status, nil, ledger.Hash{1}).Sealing(t.Context()); !errors.Is(err, archive.ErrNoKey) {
			t.Errorf("with an archive key that the log has yet to record: %v", err)
		}
	})
}
