package gateway

import (
	"context"
	"crypto/rand"
	"time"

	"example.com/kestrel/ledger"
)

// judgeHeld has the entries that are held now refused, once a barrier has shown that it
// is not this node that is behind. The queue hears of each commit after the gateway does.
func (g *Gateway) judgeHeld(ctx context.Context) {
	g.judging = true
	before := g.now.Add(-gapHold)
	go func() {
		var nonce ledger.Nonce
		rand.Read(nonce[:])
		if _, err := g.config.Barriers.Pass(ctx, nonce); err != nil {
			before = time.Time{}
		}
		g.post(func(in *inbox) { in.judged = &before })
	}()
}
