package client_test

import (
	"bytes"
	"errors"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestClientRemembersItsBranch(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2)
	f.do(func() {
		other := f.log.Fork()
		f.log.Append("i")
		other.Append("X")
		f.nodes[1].view = other
	})
	var seen bytes.Buffer
	first := f.dial(client.Options{Node: "n1", Evidence: &seen})
	if _, err := read(t, first, client.Query{}); errors.Join(err, first.Close()) != nil {
		t.Fatal(err)
	}
	got, err := read(t, f.dial(client.Options{Node: "n2", Seen: &seen}), client.Query{})
	fork, ok := errors.AsType[*client.ForkError](err)
	if !ok || got != "" || fork.Abandoned || client.Retryable(err) {
		t.Fatalf("read %q, %v", got, err)
	}
	auditor := audit.New(ledger.NewLineage(first.Genesis()))
	if _, err := audit.ReadBundle(bytes.NewReader(fork.Evidence), auditor.AddRecord); err != nil || len(auditor.Report().Verdict) == 0 {
		t.Errorf("the error's evidence convicts no one: %v", err)
	}
}
