package noderun

import (
	"context"
	"fmt"
	"time"
)

// stopLimit is how long a node may take to stop. deploy/kestrel.service counts on it.
const stopLimit = 12 * time.Second

// obeyStop returns what run does, unless run goes on for stopLimit after ctx has ended. The caller
// must then end the process. That is safe, since a node bears a crash at any moment.
func obeyStop(ctx context.Context, run func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- run() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopLimit):
		return fmt.Errorf("the node had not closed its files %v after it was told to stop, so it ends without: check its disk", stopLimit)
	}
}
