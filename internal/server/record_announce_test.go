package server_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A gatedKeeper takes records only while its port is open.
type gatedKeeper struct {
	noRecords
	open atomic.Bool
}

func (k *gatedKeeper) KeepRecords(context.Context, *api.KeepRecordsRequest) (*api.KeepRecordsResponse, error) {
	if !k.open.Load() {
		return nil, errors.New("connection refused")
	}
	return new(api.KeepRecordsResponse), nil
}

func TestANodeGivesNoOrderUntilAKeeperKnowsOfItsRun(t *testing.T) {
	keeper := new(gatedKeeper)
	w := startRecorder(t, vfs.NewMem(), func(c *disclosure.Config) {
		other := ledger.Key{1}
		c.Keepers = func() []disclosure.Member { return []disclosure.Member{{Key: other}} }
		c.Group = func() disclosure.Group { return disclosure.Group{other} }
		c.Dial = func(disclosure.Member) (api.AccessClient, func()) { return keeper, func() {} }
	})
	w.first = w.list(wardOrders...)
	w.curl().post("Log/Head", `{"fresh":true}`, 200)
	c := w.keyAt(w.url, "south", "reader,writer")
	var calls sync.WaitGroup
	for _, name := range []string{"Read", "ReadPage", "Lookup", "Receipt", "Trace"} {
		request := w.prying()[name][0]
		calls.Go(func() {
			if answer := c.rawAnswer("/"+api.LogName+"/"+name, request); !strings.Contains(answer, "so it gives no entries") {
				t.Errorf("%s is answered with %q", name, answer)
			}
		})
	}
	calls.Wait()
	keeper.open.Store(true)
	if lines := w.linesOf("ward", "ann", "bob"); len(lines) > 0 {
		t.Errorf("what was refused is listed: %v", lines)
	}
	_, err := patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "ann"})
	w.must(err)
}

func (*gatedKeeper) ExchangeCertificates(context.Context, *api.ExchangeCertificatesRequest) (*api.ExchangeCertificatesResponse, error) {
	return new(api.ExchangeCertificatesResponse), nil
}
