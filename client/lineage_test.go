package client_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/ledger"
)

func TestALongLineageIsFetchedOnceAndMendedIfItRots(t *testing.T) {
	f := newFakeCluster(t, 2)
	f.profile.LineageDir = t.TempDir()
	f.mu.Lock()
	for range 60 {
		f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
	}
	f.log.Append("old")
	receipt := f.log.Receipt(0)
	f.mu.Unlock()

	// pages returns how many a new client asked for, on its way to a receipt that verifies. Each holds one charter.
	pages := func() int {
		c := f.dial(client.Options{})
		_, err := c.End(t.Context(), false)
		check(t, err)
		check(t, ledger.NewLineage(f.log.Genesis).CheckReceipt(c.WithLineage(receipt)))
		check(t, c.Close())
		f.mu.Lock()
		defer f.mu.Unlock()
		count := f.charterPages
		f.charterPages = 0
		return count
	}
	if first, second := pages(), pages(); first < 60 || second > 5 {
		t.Errorf("the first client fetched %d pages, and the second %d", first, second)
	}
	path := filepath.Join(f.profile.LineageDir, charterstore.BundleFile)
	data, err := os.ReadFile(path)
	check(t, err)
	data[len(data)/2] ^= 1
	check(t, os.WriteFile(path, data, 0o600))
	pages()

	// Rot in many places is found one charter at a time.
	data, err = os.ReadFile(path)
	check(t, err)
	for i := range 20 {
		data[(2*i+1)*len(data)/40] ^= 2
	}
	check(t, os.WriteFile(path, data, 0o600))
	pages()
}

// A writer whose id is given needs no head, so its first append is what waits for the lineage.
func TestAnAppendOutwaitsItsTimeoutWhileTheLineageIsCopied(t *testing.T) {
	const timeout, charters = 2 * time.Second, 100
	f := newFakeCluster(t, 2)
	f.charterDelay = 3 * timeout / charters
	f.mu.Lock()
	for range charters {
		f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
	}
	f.mu.Unlock()
	c := f.dial(client.Options{Timeout: timeout})
	_, err := resume(t, c, "w", 1).Append(deadline(t), "", []byte("order"))
	check(t, err)
}

func TestANewClientReadsAPageWhoseLastRoundIsAnchored(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	f.do(func() {
		f.log.Append("a")
		for _, letter := range []string{"b", "c"} {
			f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
			f.log.Append(letter)
		}
		f.log.Anchor()
		whole := f.log.Span(2, f.log.Head().Height)
		f.nodes[0].onSpan = func(s *ledger.Span) error {
			*s = *whole
			return nil
		}
	})
	if got, err := read(t, f.dial(client.Options{}), client.Query{Limit: 3}); got != "abc" || err != nil {
		t.Errorf("it read %q, %v", got, err)
	}
}

func TestCloseGivesUpOnChartersThatTheDiskDoesNotTake(t *testing.T) {
	f := newFakeCluster(t, 2)
	f.profile.LineageDir = t.TempDir()
	c := f.dial(client.Options{})
	defer c.HangLineageFolder()()
	f.do(func() { f.openRounds(20) })
	_, err := c.End(deadline(t), false)
	check(t, err)
	closed := make(chan error, 1)
	go func() { closed <- c.Close() }()
	select {
	case err := <-closed:
		check(t, err)
	case <-deadline(t).Done():
		t.Error("Close waits for the disk")
	}
}
