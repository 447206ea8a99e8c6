package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestCallersShareOnlyACallThatBeganAfterThemAndSucceeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared sharedCall
		outcomes := make(chan error)
		results := make(chan error, 10)
		join := func(ctx context.Context, callers int) {
			for range callers {
				go func() { results <- shared.do(ctx, func() error { return <-outcomes }) }()
			}
			synctest.Wait()
		}
		want := func(when string, callers int, err error) {
			t.Helper()
			synctest.Wait()
			if len(results) != callers {
				t.Fatalf("%s, %d callers returned, and not %d", when, len(results), callers)
			}
			for range callers {
				got := <-results
				if !errors.Is(got, err) {
					t.Fatalf("%s, a caller got %v, and not %v", when, got, err)
				}
			}
		}
		impatient, giveUp := context.WithCancel(t.Context())
		join(t.Context(), 1)
		join(t.Context(), 5)
		join(impatient, 1)
		giveUp()
		want("when one gave up", 1, context.Canceled)
		outcomes <- nil
		want("after a call that began before the other five asked", 1, nil)
		outcomes <- ErrUnavailable
		want("after a call that failed", 1, ErrUnavailable)
		outcomes <- nil
		want("after a call that began later, and succeeded", 4, nil)
	})
}
