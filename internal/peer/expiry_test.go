package peer

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
)

// An expired node once went on receiving orders, and counted in the status, for as long as its connections lasted.
func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	authority := enroltest.Authority(t)
	north := start(t, nodeConfig(t, authority, "north"))
	for life := 2 * time.Second; ; life *= 2 { // longer, if the machine is too busy to connect in time
		config := nodeConfig(t, authority, "south")
		template := *config.Credentials.Certificate
		template.NotAfter = time.Now().Add(life).Truncate(time.Second)
		der, err := x509.CreateCertificate(rand.Reader, &template, authority.Root, template.PublicKey, authority.PrivateKey)
		if err != nil {
			t.Fatal(err)
		}
		grant := enrol.Grant{Root: authority.Root, Enrolment: config.Credentials.Enrolment}
		if grant.Certificate, err = x509.ParseCertificate(der); err != nil {
			t.Fatal(err)
		}
		config.Credentials, err = enrol.NewCredentials(config.Credentials.PrivateKey, grant)
		if err != nil && time.Now().After(template.NotAfter) {
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		south := start(t, config)
		north.Learn(south.key, south.Address())
		for len(south.inbox) == 0 && time.Now().Before(template.NotAfter) {
			north.Send(south.key, Control, []byte("5 mg"))
			time.Sleep(5 * time.Millisecond)
		}
		if len(south.inbox) == 0 {
			continue
		}
		eventually(t, "the expired node is out of reach", func() bool {
			north.Send(south.key, Control, []byte("5 mg"))
			for len(south.inbox) > 0 {
				<-south.inbox
			}
			return time.Now().After(template.NotAfter) && north.Unreachable(south.key)
		})
		return
	}
}
