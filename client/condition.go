package client

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// A ConditionError is [ErrConditionFailed] with its proof. The entry took no position, and used up its sequence number.
type ConditionError struct {
	// Refusal is verified. With [Client.RefusalWithLineage] it can be checked against genesis alone.
	Refusal *ledger.Refusal
}

func (e *ConditionError) Unwrap() error { return ErrConditionFailed }

func (e *ConditionError) Error() string { return packer.Explain(e.Refusal) }

// Winner returns the position of the entry that failed the condition.
// There is none if the mark was too old to judge, or no mark of this log.
func (e *ConditionError) Winner() (_ ledger.Position, ok bool) {
	if e.Refusal.Reason != ledger.Conflict {
		return 0, false
	}
	return ledger.Position(e.Refusal.Detail), true
}

// AppendIf is [Writer.Append] for an entry that takes a position only if no entry with its key, or with one that is linked to it,
// is at or after since: the log's length as of the read that the caller decided on. Of racing appends on one
// key from one mark, at most one succeeds. The others end in a [*ConditionError], which is the same after any resend.
//
// The writer goes on after a refusal that AppendIf returns. Entries that were accepted behind the refused one are not sent.
func (w *Writer) AppendIf(ctx context.Context, key string, since ledger.Mark, payload []byte) (*ledger.Receipt, error) {
	receipt, err := w.append(ctx, w.entry(key, &since, payload))
	if _, refused := errors.AsType[*ConditionError](err); refused {
		w.goOnAfter(err)
	}
	return receipt, err
}

// goOnAfter starts the writer again if err is what stopped it. Nothing was sent behind that entry, so no outcome is unknown.
func (w *Writer) goOnAfter(err error) {
	a := w.client.sender.appender
	w.mu.Lock()
	defer w.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if stop, stopped := errors.AsType[stopError](w.stopped); stopped && errors.Is(err, stop.why) {
		w.stopped = nil
		w.at = w.resumeAt
		w.restarts++
	}
}

// SendIf is [Writer.Send] with the condition of [Writer.AppendIf]. The writer sends nothing behind the entry until
// the entry is answered, and a refusal stops the writer until [Writer.Resume]. Otherwise an entry
// such as "dispense it" could be appended after its order was refused. [Writer.GoPastConditions] changes both.
func (w *Writer) SendIf(ctx context.Context, key string, since ledger.Mark, payload []byte, done func(*ledger.Receipt, error)) error {
	return w.send(ctx, w.entry(key, &since, payload), done)
}

// GoPastConditions says that the writer's entries from now on do not depend on each other's conditions.
// Each is then sent at once, and a refusal does not stop the writer.
func (w *Writer) GoPastConditions() {
	w.client.sender.appender.mu.Lock()
	defer w.client.sender.appender.mu.Unlock()
	w.pastConditions = true
}

// RefusalWithLineage is [Client.WithLineage] for a refusal.
func (c *Client) RefusalWithLineage(refusal *ledger.Refusal) *ledger.Refusal {
	whole := *refusal
	whole.Listing = *c.WithLineage(&refusal.Listing)
	return &whole
}

// Winner reads the entry that a refusal names, and requires that it does fail the condition. That takes a reader's right.
// A scoped reader gets a [*ScopeError] if its hospital is not owed the entry.
func (c *Client) Winner(ctx context.Context, refused *ConditionError) (Entry, error) {
	position, ok := refused.Winner()
	if !ok {
		return Entry{}, fmt.Errorf("%w: no entry won: %s", ErrInvalid, refused.Error())
	}
	loser := &refused.Refusal.Listing.Entry
	withheld := c.Scoped()
	for e, err := range c.Read(ctx, Query{From: position, Before: position + 1}) {
		if err != nil {
			return e, err
		} else if position >= loser.Condition.Position {
			if shares, err := c.sharesChart(ctx, refused.Refusal, e.Key); shares || err != nil {
				return e, err
			}
		}
		withheld = false
	}
	if withheld {
		return Entry{}, &ScopeError{position}
	}
	return Entry{}, fmt.Errorf("the entry at position %d does not fail the condition: %s, which signed the pack, has a bad index or lies",
		position, refused.Refusal.Listing.Pack.Signer.Name)
}

// sharesChart reports whether a key is a refused entry's own, or was in its chart at the mark or at the refusal.
func (c *Client) sharesChart(ctx context.Context, refusal *ledger.Refusal, key string) (bool, error) {
	loser, block := &refusal.Listing.Entry, &refusal.Listing.Commit.Proposals[0].Header
	if key == loser.Key || key == "" {
		return key != "", nil
	}
	for _, at := range []ledger.Position{block.End(), block.First, loser.Condition.Position} {
		h, err := c.Lookup(ctx, loser.Key, LookupOptions{From: at, Before: at, Origin: c.Hospital(), AcrossLinks: true})
		if err != nil || h.Chart.Has(key) {
			return err == nil, err
		}
	}
	return false, nil
}
