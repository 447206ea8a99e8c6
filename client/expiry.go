package client

import (
	"context"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
)

const (
	expiryWarning = 30 * 24 * time.Hour // time enough to renew a certificate by hand
	warnEvery     = 24 * time.Hour
)

// ExpiresSoon returns when the profile's certificate expires, and whether that is within 30 days. It notices a renewal in CertificateFile.
func (p *Profile) ExpiresSoon() (at time.Time, soon bool) {
	at = p.Certificate.NotAfter
	if renewed, err := enrol.ReadCertificate(p.CertificateFile); err == nil {
		at = renewed.NotAfter
	}
	return at, time.Until(at) < expiryWarning
}

// WatchExpiry calls warn after each day on which the certificate [Profile.ExpiresSoon], until ctx ends.
func (p *Profile) WatchExpiry(ctx context.Context, warn func(at time.Time)) {
	for await.Sleep(ctx, warnEvery) {
		if at, soon := p.ExpiresSoon(); soon {
			warn(at)
		}
	}
}
