package packer_test

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pace"
)

func TestAPackerThatGaveUpItsPlaceComesBackOnlyWithEntries(t *testing.T) {
	c := newCluster(t, 1)
	m, h := c.newPacker(), c.homes[0]
	defer m.Open("pharmacy").Close()
	busy := connect.NewError(connect.CodeResourceExhausted, errors.New("busy"))
	detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_BUSY})
	c.must(err)
	busy.AddDetail(detail)
	c.do(func() {
		h.onResponse = func(*api.PackStreamResponse) error {
			h.onResponse, h.dials = nil, 0
			return busy
		}
	})
	c.waitFor("the stream's end", func() bool { return h.onResponse == nil })
	time.Sleep(10 * pace.FirstRetry)
	c.do(func() {
		if h.dials > 0 {
			t.Error("it came back with nothing to send")
		}
	})
	c.send(m, c.entry("w", 1, "order")).wantPositions(0)
}
