package client

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
)

// A new stream and its fresh head take about five round trips, so on a very slow network every node runs out of its first try's time.
func TestACallSucceedsThoughEveryNodeOutlastsTheFirstTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := ledgertest.New(1, 3, 0)
		c := &core{tempo: newTempo(0), verifier: newVerifier(log.Genesis), credentials: &enrol.Credentials{}, log: slog.New(slog.DiscardHandler)}
		c.nodes = newDirectory(c, &Profile{Genesis: log.Genesis})
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		got := pick(ctx, c.nodes, anyNode, func(ctx context.Context, _ *node) (bool, error) {
			answered := await.Sleep(ctx, 3*attemptTimeout)
			return answered, ctx.Err()
		})
		if got.err != nil {
			t.Error(got.err)
		}
	})
}
