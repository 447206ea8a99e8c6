package client_test

import (
	"context"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
)

func TestAProfileWarnsOnEachOfItsLastThirtyDays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		end := time.Now().Add(100*24*time.Hour + time.Hour)
		ctx, cancel := context.WithDeadline(t.Context(), end)
		defer cancel()
		warnings := 0
		profile := &client.Profile{Certificate: &x509.Certificate{NotAfter: end}}
		if profile.WatchExpiry(ctx, func(time.Time) { warnings++ }); warnings != 30 {
			t.Errorf("it warned %d times", warnings)
		}
	})
}
