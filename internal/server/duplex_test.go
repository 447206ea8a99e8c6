package server_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// duplex has the caller ask for upgraded connections. If it speaks only HTTP/1.1, an append stream can work in no other way.
func (c *caller) duplex() *caller {
	transport := packstream.DuplexTransport{Transport: c.http.Transport.(*http.Transport)}
	c.log = api.NewLogClient(&http.Client{Transport: transport}, c.url)
	return c
}

// endOf returns the error that ends an append stream.
func endOf(stream interface {
	Receive() (*api.AppendStreamResponse, error)
}) error {
	for {
		if _, err := stream.Receive(); err != nil {
			return err
		}
	}
}

func TestAnUpgradedStreamProvesEveryEntry(t *testing.T) {
	c := start(t).curl().duplex()
	stream := c.open()
	var entries [][]byte
	for i := range 1000 {
		payload := bytes.Repeat([]byte{byte(i)}, 1+i)
		entries = append(entries, ledger.Marshal(&ledger.Entry{Origin: "north", System: "pharmacy", Writer: fmt.Sprint(i), Sequence: 1, Payload: payload}))
	}
	for _, some := range [][][]byte{entries[:1], nil, entries[1:]} {
		c.must(stream.Send(&api.AppendStreamRequest{Entries: some}))
	}
	for answered := map[uint64]bool{}; len(answered) < len(entries); {
		res, err := stream.Receive()
		c.must(err)
		answers, err := packer.ReadAcknowledgements(t.Context(), res.GetAcknowledgements(), func(_ context.Context, commit *ledger.Commit) error {
			return c.leader.Lineage.CheckCommit(commit)
		})
		if err != nil || len(res.GetRefusals()) > 0 {
			t.Fatal(err, res.GetRefusals())
		}
		for _, a := range answers {
			answered[a.Index] = true
			if !a.Proves(ledger.LeafHash(entries[a.Index])) {
				t.Fatalf("entry %d has a bad receipt", a.Index)
			}
		}
	}
}

func TestAnUpgradedStreamIsToldWhyItEnds(t *testing.T) {
	t.Run("the node stops", func(t *testing.T) {
		c := start(t).curl().duplex()
		stream := c.open()
		c.stop()
		c.wantReason(endOf(stream), api.Reason_REASON_OUTCOME_UNKNOWN)
	})
	t.Run("its key is revoked", func(t *testing.T) {
		c := start(t).curl().duplex()
		stream := c.open()
		c.revoke(c.credentials.Key)
		_ = endOf(stream) // nothing more is written to such a key
		again, err := c.with(c.credentials, true).duplex().log.AppendStream(t.Context())
		c.must(err)
		if err := endOf(again); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Error(err)
		}
	})
	t.Run("a message is too large", func(t *testing.T) {
		stream := start(t).curl().duplex().open()
		_ = stream.Send(&api.AppendStreamRequest{Entries: [][]byte{make([]byte, api.MaxRequestBytes+1)}}) // the answer says why
		if err := endOf(stream); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Error(err)
		}
	})
	t.Run("another needs its place", func(t *testing.T) {
		c := start(t, func(c *server.Config) { c.SetPlaces(16, 2, time.Nanosecond) }).curl().duplex()
		idle := c.open()
		c.eventually("a second stream gets in", c.opens)
		c.wantReason(endOf(idle), api.Reason_REASON_BUSY)
	})
}

func (c *caller) opens() bool {
	stream, err := c.with(c.credentials, true).duplex().log.AppendStream(c.Context())
	if err == nil {
		_, err = stream.Receive()
	}
	return err == nil
}

func TestAnUpgradedStreamHoldsAPlaceUntilItsClientHangsUp(t *testing.T) {
	c := start(t, func(c *server.Config) { c.SetPlaces(16, 2, time.Hour) }).curl().duplex()
	first, err := c.log.AppendStream(t.Context())
	c.must(err)
	_, err = first.Receive()
	c.must(err)
	if c.opens() {
		t.Fatal("a stream got in beyond the key's limit")
	}
	_ = first.CloseResponse() // the next line shows whether it worked
	c.eventually("a second stream gets in", c.opens)
}

func TestOnlyAWriterHasAStreamUpgraded(t *testing.T) {
	c := start(t).as(enrol.Identity{Reader: true}, true).duplex()
	stream, err := c.log.AppendStream(t.Context())
	c.must(err)
	if _, err := stream.Receive(); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Error(err)
	}
}
