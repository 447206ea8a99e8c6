package setup

import (
	"crypto/ecdsa"
	"errors"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugARequestNeedNotHoldItsP256Twin(t *testing.T) {
	w := newWorld(t)
	request, err := enrol.NewRequest("app", enrol.NewKey(), &ecdsa.PrivateKey{PublicKey: enrol.NewP256Key().PublicKey}, nil)
	w.must(err)
	var broken error
	if w.Enrol(request, "mercy", []string{"writer"}) == nil {
		broken = errors.New("another's public key is certified")
	}
	knownbug.Expect(t, broken, "is certified")
}
