package server_test

import (
	"context"
	"testing"

	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A growingIndex reaches back to position 2, and has no key.
type growingIndex struct{ server.Index }

func (growingIndex) SoFar() ledger.Position { return 2 }

func (growingIndex) Find(_ context.Context, _ pack.KeyHash, from ledger.Position, _ ledger.Mark, _ int) ([]index.Hit, ledger.Position, error) {
	if from < 2 {
		return nil, 0, index.ErrNotReady
	}
	return nil, from, nil
}

func TestAGrowingIndexAnswersThoseWhoCheckHowFarItSees(t *testing.T) {
	c := start(t, func(c *server.Config) { c.Index = growingIndex{} }).curl()
	c.fill("a", "b", "c")
	c.post("Log/Lookup", `{"key":"ann","fresh":true}`, 503, "not ready")
	c.post("Log/Lookup", `{"key":"ann","fresh":true,"partial":true}`, 200, `"complete_from":"2"`, `"as_of":"3"`)
	c.post("Log/Lookup", `{"key":"ann","selections":true,"partial":true}`, 200, `"complete_from":"2"`)
	c.post("Log/Lookup", `{"key":"ann","selections":true}`, 503, "not ready")
}
