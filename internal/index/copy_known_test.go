package index

import (
	"context"
	"fmt"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/pack"
)

func TestKnownBugANewNodeKeepsAFalseIndexThatItHasCopied(t *testing.T) {
	t.Parallel()
	l := newLog(1).addNumbered(100).addNumbered(100)
	end := l.mark()
	for p := range end.Position {
		l.keys["a"] = append(l.keys["a"], p)
	}
	old := start(t, l, Config{})
	old.knows("a", 0)
	liar := sourceFunc(func(ctx context.Context, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
		page, err := old.CopyIndex(ctx, req)
		return &api.CopyIndexResponse{From: page.GetFrom()}, err
	})
	l.set(func() { l.held = l.log.Head().Height + 1 })

	x := start(t, l, Config{Sources: func() []Source { return []Source{liar} }})
	hits, from, err := x.Find(t.Context(), pack.HashKey("a"), 0, end, len(l.keys["a"]))
	if err == nil && from == 0 && len(hits) < len(l.keys["a"]) {
		err = fmt.Errorf("it calls %d entries of %d the whole history", len(hits), len(l.keys["a"]))
	}
	knownbug.Expect(t, err, "the whole history")
}
