package enrol

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"
)

// ErrSigner marks a failure of an external signer.
var ErrSigner = errors.New("the root key's signer")

// The names by which a signer knows the two root keys.
const (
	RootKeyName     = "root"
	P256RootKeyName = "p256-root"
)

const (
	// DefaultSignerTimeout lets a failure reach a joining machine within its call's minute.
	DefaultSignerTimeout = 15 * time.Second
	maxSignerOutputBytes = 4096
)

// An ExternalSigner is a program that keeps the root keys, so that no file does. Every answer of it is verified.
//
//	COMMAND public KEY   prints the public key, as a PEM PUBLIC KEY
//	COMMAND sign KEY     reads standard input, and writes the signature
//
// For the key "root", the input is a message and the output is its 64 bytes of Ed25519.
// For "p256-root", the input is a SHA-256 digest and the output is ECDSA in DER.
type ExternalSigner struct {
	Command string        `toml:"command"` // as sh reads it
	Dir     string        `toml:"directory"`
	Timeout time.Duration `toml:"timeout"` // of each call; 0 is the default
}

// Keys asks for the public keys, and has each private key sign once. So a signer that cannot serve is known before anything depends on it.
func (s *ExternalSigner) Keys() (RootKeys, error) {
	root, err := s.provenKey(RootKeyName)
	if err != nil {
		return RootKeys{}, err
	}
	p256, err := s.provenKey(P256RootKeyName)
	return RootKeys{root, p256}, err
}

func (s *ExternalSigner) provenKey(name string) (crypto.Signer, error) {
	answer, err := s.run("public", name, nil)
	if err != nil {
		return nil, err
	}
	public, err := parsePEM("its answer", answer, "PUBLIC KEY", x509.ParsePKIXPublicKey)
	if err != nil {
		return nil, s.failure("public", name, err)
	}
	_, isEd25519 := public.(ed25519.PublicKey)
	curved, isECDSA := public.(*ecdsa.PublicKey)
	switch {
	case name == RootKeyName && !isEd25519:
		return nil, s.failure("public", name, errors.New("the key is not Ed25519"))
	case name == P256RootKeyName && (!isECDSA || curved.Curve != elliptic.P256()):
		return nil, s.failure("public", name, errors.New("the key is not P-256"))
	}
	key := externalKey{s, name, public}
	_, err = key.Sign(nil, []byte(trialMessage), nil)
	return key, err
}

// trialMessage has the 32 bytes of a digest, and begins as no statement, request or certificate does.
const trialMessage = "kestrel tries this signer's keys"

// run returns the standard output of one call.
func (s *ExternalSigner) run(verb, key string, input []byte) ([]byte, error) {
	timeout := cmp.Or(s.Timeout, DefaultSignerTimeout)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var answer, complaint head
	cmd := exec.CommandContext(ctx, "sh", "-c", "exec "+s.Command+` "$@"`, "sh", verb, key) //nolint:gosec // the registrar's operator chose the command
	cmd.Dir, cmd.Stdin, cmd.Stdout, cmd.Stderr = s.Dir, bytes.NewReader(input), &answer, &complaint
	cmd.WaitDelay = time.Second // a child of the signer may keep its pipes open
	switch err := cmd.Run(); {
	case err == nil, errors.Is(err, exec.ErrWaitDelay):
		return answer, nil
	case ctx.Err() != nil:
		return nil, s.failure(verb, key, fmt.Errorf("it gave no answer in %v", timeout))
	default:
		return nil, s.failure(verb, key, fmt.Errorf("%w, saying %q", err, bytes.TrimSpace(complaint)))
	}
}

// failure leaves the command out, since that may hold a PIN, and a joining machine is shown the error.
func (*ExternalSigner) failure(verb, key string, err error) error {
	return fmt.Errorf("%w failed at `%s %s`: %w", ErrSigner, verb, key, err)
}

// A head keeps the start of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	*h = append(*h, p[:min(len(p), maxSignerOutputBytes-len(*h))]...)
	return len(p), nil
}

// An externalKey returns only signatures that its public key verifies.
type externalKey struct {
	signer *ExternalSigner
	name   string
	public crypto.PublicKey
}

func (k externalKey) Public() crypto.PublicKey { return k.public }

func (k externalKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature, err := k.signer.run("sign", k.name, message)
	if err != nil {
		return nil, err
	}
	var sound bool
	switch public := k.public.(type) {
	case ed25519.PublicKey:
		sound = ed25519.Verify(public, message, signature)
	case *ecdsa.PublicKey:
		sound = ecdsa.VerifyASN1(public, message, signature)
	}
	if !sound {
		return nil, k.signer.failure("sign", k.name, errors.New("its answer is not a signature by that key: it may have another token, or print more than the signature"))
	}
	return signature, nil
}

// Authority returns the authority of a root certificate whose keys the signer has. It does not run the signer.
func (s *ExternalSigner) Authority(root *x509.Certificate) (*Authority, error) {
	p256, err := P256Root(root)
	if err != nil {
		return nil, err
	}
	if _, ok := root.PublicKey.(ed25519.PublicKey); !ok {
		return nil, errors.New("the root certificate has no Ed25519 key")
	}
	keys := RootKeys{externalKey{s, RootKeyName, root.PublicKey}, externalKey{s, P256RootKeyName, p256.PublicKey}}
	return &Authority{Root: root, external: keys}, nil
}
