package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// searchCalls is how many calls a search counts as, besides one for each member that it asks.
	searchCalls = 1000
	// A key is named as noisy once its searches are queued for this long. A few in a row merely wait.
	noisySearches = 5 * time.Second
)

var errNotOwnPatient = connect.NewError(connect.CodePermissionDenied,
	errors.New("that key is not among your hospital's patients: only a reader that is not scoped may ask about it"))

func (k keeper) Disclosures(ctx context.Context, req *api.DisclosuresRequest) (res *api.DisclosuresResponse, err error) {
	if req.Key == "" || len(req.Key) > ledger.MaxStringBytes {
		return nil, wire(invalid("the key must have 1 to %d bytes", ledger.MaxStringBytes))
	}
	membership := k.node.Status().Membership
	if self := membership.Member(k.credentials.Key); self == nil || !self.Acceptor {
		return nil, wire(errKeepsNone)
	} else if !k.quotas.meters.paceSearch(ctx, caller(ctx), len(membership.Members)) {
		return nil, wire(errOverRate)
	}
	err = k.activity.useChain(ctx, func(ctx context.Context) error {
		res, err = k.search(ctx, req)
		return err
	})
	return res, err
}

// paceSearch charges a search apart from the key's other calls, and waits for its turn. It returns false if ctx ends first.
func (m meters) paceSearch(ctx context.Context, id enrol.Identity, members int) bool {
	if m.searches.ChargeFraction(id.Key, float64(searchCalls+members)) > noisySearches {
		noteNoise(m.searches.noisy, id, m.searches.name)
	}
	return m.searches.Await(id.Key, ctx.Done())
}

func (k keeper) search(ctx context.Context, req *api.DisclosuresRequest) (*api.DisclosuresResponse, error) {
	status, err := k.freshness.freshStatus(ctx)
	if err != nil {
		return nil, err
	}
	until := markAfter(&k.holder.Head().Header)
	patient := disclosure.NewPatient(pack.HashKey(req.Key), status.Membership, k.node.Status().Links) // which is as new as the head
	whole := true
	for _, p := range patient.EverInChart() {
		if err := k.findEntries(ctx, p, until); err != nil {
			return nil, err
		}
		whole = k.records.FindScopes(ctx, p) && whole
	}
	if id := caller(ctx); (id.Scoped || !id.Reader) && !patient.IsOf(id.Hospital, status.Committed.Time) {
		if whole {
			return nil, errNotOwnPatient
		} else if treats, err := k.scopes.Treats(ctx, id.Hospital, patient.Key); !treats {
			return nil, cmp.Or[error](err, errNotOwnPatient)
		}
	}
	gathering, err := k.records.Gather(ctx, status.Membership)
	if err != nil {
		return nil, err
	}
	select {
	case k.searches <- struct{}{}:
		defer func() { <-k.searches }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	return k.records.Report(ctx, gathering, patient, req)
}

// findEntries fills in the patient's latest entries, from the index and the outlines.
func (k keeper) findEntries(ctx context.Context, patient *disclosure.Patient, until ledger.Mark) error {
	hits, completeFrom, err := k.latestHits(ctx, patient.Key, until)
	if err != nil {
		return err
	}
	entries := make([]disclosure.Entry, len(hits))
	var reads errgroup.Group
	reads.SetLimit(lookupReads)
	for first, end := 0, 0; first < len(hits); first = end {
		for end < len(hits) && hits[end].Height == hits[first].Height {
			end++
		}
		inBlock, into := hits[first:end], entries[first:end]
		reads.Go(func() error { return k.describeHits(ctx, inBlock, into) })
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	patient.Entries, patient.CompleteFrom = entries, completeFrom
	for i := range entries {
		if entries[i].Height == 0 { // its outline is discarded
			patient.Entries, patient.CompleteFrom = entries[i+1:], hits[i].Position+1
		}
	}
	return nil
}

// latestHits returns up to lookupScan of a key's entries, and the position from which they are all.
func (k keeper) latestHits(ctx context.Context, key pack.KeyHash, until ledger.Mark) (hits []index.Hit, completeFrom ledger.Position, _ error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	completeFrom = k.index.SoFar()
	for from := completeFrom; from < until.Position; {
		page, reach, err := k.index.Find(ctx, key, from, until, lookupScan)
		if err != nil {
			return nil, 0, err
		} else if reach > from {
			completeFrom = reach
		}
		hits = append(hits, page...)
		if excess := len(hits) - lookupScan; excess > 0 {
			completeFrom = hits[excess].Position
			hits = slices.Delete(hits, 0, excess)
		}
		if len(page) < lookupScan {
			break
		}
		from = page[len(page)-1].Position + 1
	}
	return hits, completeFrom, nil
}

// describeHits reads the outline of one block. If that is discarded, it leaves the entries zero.
func (k keeper) describeHits(ctx context.Context, hits []index.Hit, into []disclosure.Entry) error {
	span, err := k.blocks.Outlines(ctx, hits[0].Height, 1)
	if _, gone := errors.AsType[*history.GoneError](err); gone {
		return nil
	} else if err != nil {
		return err
	}
	b := span.Blocks[0]
	positions := make([]ledger.Position, len(hits))
	for i, hit := range hits {
		positions[i] = hit.Position
	}
	places, err := pack.Places(b, positions)
	if err != nil {
		return fmt.Errorf("this node's index is wrong: %w", err)
	}
	for i, at := range places {
		into[i] = disclosure.Entry{
			Position: positions[i], Height: b.Height, Time: b.Time, Origin: b.Packs[at.Listing].Signer.Hospital, Era: b.Round.Generation.Era(),
		}
	}
	return k.pacer.pay(ctx, span)
}
