package setup

import (
	"crypto/ecdsa"
	"errors"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/knownbug"
)

func TestAnEnrolledP256KeyIsCertifiedUnderNoOtherName(t *testing.T) {
	w := newWorld(t)
	twin := enrol.NewP256Key()
	own, err := enrol.NewRequest("ward", enrol.NewKey(), twin, nil)
	w.must(err)
	w.must(w.Enrol(own, "mercy", []string{"writer"}))
	borrowed, err := enrol.NewRequest("app", enrol.NewKey(), &ecdsa.PrivateKey{PublicKey: twin.PublicKey}, nil)
	w.must(err)
	if err := w.Enrol(borrowed, "mercy", []string{"writer"}); !errors.Is(err, ErrInput) {
		t.Errorf("another's key: %v", err)
	}
	w.must(w.Enrol(own, "mercy", []string{"writer"}))
}

// The key's owner has not been enrolled yet.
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
