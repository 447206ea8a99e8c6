package hl7

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/internal/await"
)

// makeWayAfter is how much longer than the listener's usual time a retry is awaited, while a new message waits.
const makeWayAfter = 2 * time.Second

// resendOrMakeWay retries a message that the listener was silent on, and gives up early if another patient's message is waiting.
// To send both at once would let a crash repeat two.
func (d *delivery) resendOrMakeWay(ctx context.Context, text string, pause time.Duration) error {
	listener := &d.listeners[0]
	retrying, stop := context.WithCancel(ctx)
	defer stop()
	wait := pause + 2*listener.answerTime + makeWayAfter
	go func() {
		defer stop()
		for await.Sleep(retrying, wait) && !d.newWaits.Load() {
			wait = redialEvery
		}
	}()
	err := listener.resend(retrying, text, pause)
	if err == nil || retrying.Err() == nil || ctx.Err() != nil || errors.Is(err, errNoConnection) {
		return err
	}
	return fmt.Errorf("%w: %w", errNoAnswer, os.ErrDeadlineExceeded)
}
