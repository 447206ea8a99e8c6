package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// maxLacked bounds the entries that a client remembers its own node to lack. Beyond it, the oldest is forgotten.
const maxLacked = 1024

// A lackedError is a scoped node's word that an entry is owed, and that no source gives it.
type lackedError struct{ *api.Failure }

func (e lackedError) Error() string { return e.GetMessage() }

// lacked is the entries that the client's own node has proved to be owed, and could not get. Other nodes' answers must have them.
// The client remembers them, since it does not ask a node that has failed again at once.
type lacked struct {
	mu      sync.Mutex
	entries []*api.LackedEntry
}

func (c *core) noteLacked(n *node, err error) {
	failure, ok := errors.AsType[lackedError](err)
	if !ok || !c.trusts(n) {
		return
	}
	told, l := failure.GetLacked(), &c.lacked
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = slices.DeleteFunc(l.entries, func(e *api.LackedEntry) bool { return e.GetPosition() == told.GetPosition() })
	l.entries = append(l.entries[max(0, len(l.entries)+1-maxLacked):], told)
}

// checkLacked fails if an answer leaves out such an entry of the present era.
func (c *core) checkLacked(leavesOut func(ledger.Position, *api.LackedEntry) bool) error {
	c.lacked.mu.Lock()
	defer c.lacked.mu.Unlock()
	for _, e := range c.lacked.entries {
		if e.GetEra() == c.verifier.lineage.Latest() && leavesOut(ledger.Position(e.GetPosition()), e) {
			return fmt.Errorf("%w, such as position %d, which this hospital's own node knows to be owed", errLeftOut, e.GetPosition())
		}
	}
	return nil
}

func (c *core) checkLackedInPage(p *page) error {
	return c.checkLacked(func(position ledger.Position, _ *api.LackedEntry) bool {
		return slices.ContainsFunc(p.withheld, func(w pack.Outlined) bool { return w.Position == position }) && !hasPosition(p.entries, position)
	})
}

func (c *core) checkLackedInHistory(h *History, key, origin string) error {
	return c.checkLacked(func(position ledger.Position, e *api.LackedEntry) bool {
		isLacked := func(hash KeyHash) bool { return slices.Equal(e.GetKeyHash(), hash[:]) }
		asked := slices.ContainsFunc(h.Chart.keysWith(key), isLacked) && (origin == "" || origin == e.GetOrigin())
		covered := h.CompleteFrom <= position && position < h.AsOf.Position
		given := hasPosition(h.Entries, position) || slices.ContainsFunc(h.Briefs, func(b Brief) bool { return b.Position == position })
		return asked && covered && !given
	})
}

func hasPosition(entries []Entry, position ledger.Position) bool {
	return slices.ContainsFunc(entries, func(e Entry) bool { return e.Position == position })
}
