package ask

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestAnAnswerTakesMyHospitalOrTwoOthers(t *testing.T) {
	for name, c := range map[string]struct {
		from     Speaker
		answer   int
		believed bool
	}{
		"another hospital agrees":   {Speaker{Hospital: "south"}, 1, true},
		"another hospital differs":  {Speaker{Hospital: "south"}, 2, false},
		"the same hospital repeats": {Speaker{Hospital: "north"}, 1, false},
		"an unknown node agrees":    {Speaker{}, 1, false},
		"my hospital differs":       {Speaker{Hospital: "east", Own: true}, 2, true},
		"there is no second to ask": {Speaker{Hospital: "north", Sole: true}, 2, true},
	} {
		tally := NewTally(Equal[int])
		if _, believed := tally.Add(Speaker{Hospital: "north"}, 1); believed {
			t.Fatal("one other hospital is believed")
		}
		if got, believed := tally.Add(c.from, c.answer); believed != c.believed || believed && got != c.answer {
			t.Errorf("when %s, the tally gives %d, %t", name, got, believed)
		}
	}
}

func TestAHedgedCallEndsEveryTryButTheWinner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHedged[string, context.Context]()
		var slow context.Context
		h.Try(t.Context(), "slow", func(ctx context.Context) (context.Context, error) {
			slow = ctx
			<-ctx.Done()
			return ctx, ctx.Err()
		})
		h.Try(t.Context(), "quick", func(ctx context.Context) (context.Context, error) { return ctx, nil })
		won := <-h.Replies()
		h.Settle(won)
		h.End()
		synctest.Wait()
		if won.From != "quick" || won.Value.Err() != nil || !errors.Is(slow.Err(), context.Canceled) {
			t.Errorf("%s won, its context has %v, and the slow one's %v", won.From, won.Value.Err(), slow.Err())
		}
	})
}
