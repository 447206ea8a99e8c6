package ask

import (
	"context"
	"time"
)

// First returns the first answer of some sources, which it tries in order. It tries the next after each failure, and after each wait.
// If none answers, it returns every failure so far, and lastly that of ctx if that has ended.
func First[S, T any](ctx context.Context, sources []S, wait time.Duration, call func(context.Context, S) (T, error)) (value T, ok bool, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, len(sources))
	for tried := 0; len(failures) < len(sources); {
		if tried < len(sources) {
			source := sources[tried]
			tried++
			go func() {
				value, err := call(ctx, source)
				answers <- answer{value, err}
			}()
		}
		select {
		case <-time.After(wait):
		case a := <-answers:
			if a.err == nil {
				return a.value, true, nil
			}
			failures = append(failures, a.err)
		case <-ctx.Done():
			return value, false, append(failures, ctx.Err())
		}
	}
	return value, false, failures
}
