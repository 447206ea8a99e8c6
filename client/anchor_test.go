package client_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/ledger"
)

// forkedLongAgo returns a cluster whose founders hid their votes many rounds before its anchor, and a receipt of the block that they dropped.
func forkedLongAgo(t *testing.T) (f *fakeCluster, dropped *ledger.Receipt) {
	f = newFakeCluster(t, 3)
	f.profile.KeptDir = t.TempDir()
	f.profile.LineageDir = filepath.Join(f.profile.KeptDir, "lineage")
	f.do(func() {
		left := f.log.Fork()
		dropped = left.Receipt(left.Append("b").First)
		f.log.Open(f.log.ByPromises(f.log.Seat(0), f.log.Charter().Acceptors))
		for range 10 {
			f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
		}
		f.log.Anchor()
		f.log.Append("a")
	})
	return f, dropped
}

// auditFolder audits a receipt with the folder of the cluster's clients.
func (f *fakeCluster) auditFolder(receipt *ledger.Receipt) *audit.Report {
	auditor := audit.New(ledger.NewLineage(f.profile.Genesis))
	auditor.AddReceipt(receipt)
	paths, err := filepath.Glob(filepath.Join(f.profile.KeptDir, "*"+audit.BundleSuffix))
	check(f.t, err)
	for _, path := range append(paths, filepath.Join(f.profile.LineageDir, charterstore.BundleFile)) {
		bundle, _ := os.ReadFile(path) // it may not be there yet
		_, err := audit.ReadBundle(bytes.NewReader(bundle), auditor.AddRecord)
		check(f.t, err)
	}
	return auditor.Report()
}

// The first node sends other charters than those that it is asked for.
func TestAReaderThatBeganAtAnAnchorGetsTheChartersThatNameALiar(t *testing.T) {
	t.Parallel()
	f, dropped := forkedLongAgo(t)
	f.do(func() {
		first := f.log.Charters[0].Hash()
		f.nodes[0].onLineage = func(request *api.LineageRequest) {
			if request.GetNewestFirst() {
				request.Charter = first[:]
			}
		}
	})
	c := f.dial(client.Options{})
	_, err := read(t, c, client.Query{Limit: 1})
	check(t, err)
	for ctx := deadline(t); len(f.auditFolder(dropped).Verdict) == 0; {
		if !await.Sleep(ctx, 100*time.Millisecond) {
			t.Fatalf("the audit names no one, and has the gaps %v", f.auditFolder(dropped).Gaps)
		}
	}
}

// No node sends the old charters before the reader has ended. Nor does any call wait for them.
func TestKnownBugAReaderThatEndsEarlyLacksTheChartersBeforeItsAnchor(t *testing.T) {
	t.Parallel()
	f, dropped := forkedLongAgo(t)
	f.do(func() {
		for _, n := range f.nodes {
			n.onLineage = func(request *api.LineageRequest) {
				if request.GetNewestFirst() {
					<-t.Context().Done()
				}
			}
		}
	})
	c := f.dial(client.Options{})
	_, err := read(t, c, client.Query{Limit: 1})
	check(t, err)
	check(t, c.Close())
	if r := f.auditFolder(dropped); len(r.Verdict) == 0 && len(r.Gaps) > 0 {
		err = errors.New("the audit names no one, and asks for more charters")
	}
	knownbug.Expect(t, err, "asks for more charters")
}
