package consumer

import (
	"cmp"
	"context"
	"fmt"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// begin finds the consumer's record, or makes up revision 0 for a new consumer.
func (in *instance) begin(ctx context.Context) error {
	unknownBefore, err := in.find(ctx, in.From) // a new consumer would read from there anyway
	switch {
	case err != nil:
		return err
	case in.current.Revision == 0:
		return in.beginWithoutRecord(ctx, unknownBefore)
	case in.current.Era < in.asOf.Era:
		return in.tellOfRestore(in.current.first())
	}
	return nil
}

// beginWithoutRecord does not take the consumer for new at once: a restore may have lost its records, or they may be out of reach.
func (in *instance) beginWithoutRecord(ctx context.Context, unknownBefore ledger.Position) error {
	survived := in.log.MostSurvived(in.FromEra)
	switch {
	case in.FromEra > in.asOf.Era:
		return fmt.Errorf("%w: the consumer would begin in era %d, and the log is in era %d", client.ErrInvalid, in.FromEra, in.asOf.Era)
	case in.From > survived && in.TakeOver == nil:
		return fmt.Errorf("%w: the consumer would begin at position %d of era %d, and a restore has kept only the first %d entries of that era: "+
			"to miss nothing, begin at position %[4]d of era %d (--from %[4]d --from-era %d)", client.ErrInvalid, in.From, in.FromEra, survived, in.asOf.Era)
	case unknownBefore > 0 && !in.New:
		return fmt.Errorf("%w: the consumer %s has no record from position %d on, and may have one before that: "+
			"give the --from that it began with or, if it has never run or that position is discarded, say that it is new (--new)", client.ErrInvalid, in.Name, unknownBefore)
	case in.FromEra < in.asOf.Era:
		if err := in.tellOfRestore(survived); err != nil {
			return err
		}
	}
	return in.create(ctx)
}

func (in *instance) tellOfRestore(lostFrom ledger.Position) error {
	in.Logger.Warn("the log has been restored: entries that were delivered from this position on may be lost", "era", in.asOf.Era, "position", uint64(lostFrom))
	if in.OnEra == nil {
		return nil
	}
	return in.OnEra(in.asOf.Era, lostFrom)
}

func (in *instance) create(ctx context.Context) (err error) {
	if in.OnCreate != nil {
		if err := in.OnCreate(ctx); err != nil {
			return err
		}
	}
	first, next := in.From, in.From
	if in.TakeOver != nil {
		if first, next, err = in.TakeOver(ctx); err != nil {
			return err
		}
	}
	if next > in.asOf.Position {
		return fmt.Errorf("%w: the consumer would begin at position %d, and the log has only %d entries", client.ErrInvalid, next, in.asOf.Position)
	}
	for _, err := range in.log.Read(ctx, client.Query{From: next, Before: next + 1}) {
		if err != nil {
			return fmt.Errorf("the consumer cannot begin at position %d: %w", next, err)
		}
	}
	in.current = record{Era: in.asOf.Era, Filter: in.Filter.hash(), From: first, Shards: make([]Shard, cmp.Or(in.Shards, DefaultShards))}
	for i := range in.current.Shards {
		in.current.Shards[i].Next = next
	}
	return nil
}
