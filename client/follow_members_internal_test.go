package client

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
)

// The client's node goes on giving news, and would not say that it is revoked.
func TestAQuietClientAsksAnotherAcceptorIfOneIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, dials := ledgertest.New(1, 3, 0), make(chan struct{}, 1000)
		ctx, cancel := context.WithCancel(t.Context())
		c := &core{
			tempo: newTempo(0), verifier: newVerifier(log.Genesis), credentials: new(enrol.Credentials),
			log: slog.New(slog.DiscardHandler), tls: new(tls.Config), ctx: ctx, sockets: ctx,
		}
		defer c.running.Wait()
		defer cancel()
		c.options.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dials <- struct{}{}
			return nil, syscall.ECONNREFUSED
		}
		c.nodes = newDirectory(c, &Profile{Genesis: log.Genesis})
		c.news.Store(new(newsLine))
		c.running.Go(newMemberFollower(&discovery{core: c}, &evidenceKeeper{c}).run)

		<-dials
		time.Sleep(10 * time.Second)
		if len(dials) == 0 {
			t.Error("one acceptor was down, and the client has asked no other")
		}
		time.Sleep(10 * time.Minute)
		if len(dials) > 200 {
			t.Errorf("it has dialled %d times in ten minutes", len(dials))
		}
	})
}
