// Package shares splits a key among custodians, so that a set number of them can open it and fewer learn nothing.
//
// The key is sealed with AES-256-GCM under HKDF-SHA-256 of a random scalar of Ristretto255, and that scalar is split by Shamir's
// scheme. Each share carries the same description of its split: the label, the sealed key, and the SHA-256 of every custodian's value.
// So a share can be checked alone, and a bad one is known before it is used. Shares with one fingerprint have one description.
//
// A file is a PEM block of the type KESTREL SHARE, which holds a [Share] as JSON. Text outside the block is for people, and is not read.
package shares

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"
)

// What a split holds.
const (
	RecoveryKey = "recovery"
	ArchiveKey  = "archive"
)

const (
	version        = 1
	maxCustodians  = 64
	maxSecretBytes = 4096
)

// field is used only for its scalars, and no point is made or shown.
var field = group.Ristretto255 //nolint:staticcheck // it is deprecated for its discrete logarithms, on which Shamir's scheme does not rest

// A custodian's name becomes part of a file's name.
var custodianName = regexp.MustCompile(`^[\pL\pN][\pL\pN._-]{0,49}$`)

// A Label says which key a split holds. It is not secret.
type Label struct {
	Log    string `json:"log"`    // the consortium's name
	Holds  string `json:"holds"`  // RecoveryKey or ArchiveKey
	Public string `json:"public"` // the key's public half, in hex
}

// A Description is what all the shares of one split have in common.
type Description struct {
	Label
	Need       int      `json:"need"`
	Custodians []string `json:"custodians"`
	Digests    [][]byte `json:"digests"` // of each custodian's value
	Sealed     []byte   `json:"sealed"`
}

// A Share is one custodian's part of a split.
type Share struct {
	Version     int `json:"version"`
	Description `json:"split"`
	Fingerprint string `json:"fingerprint"` // of the description
	Number      int    `json:"number"`      // the custodian's place in the list, from 1
	Value       []byte `json:"value"`       // the secret part
}

// Custodian returns the name of the share's keeper.
func (s Share) Custodian() string { return s.Custodians[s.Number-1] }

func (d Description) fingerprint() string {
	encoded, _ := json.Marshal(d) // strings, numbers and bytes always encode
	return fmt.Sprintf("%.16x", sha256.Sum256(encoded))
}

// CheckCustodians requires distinct names, and a number that no custodian meets alone.
func CheckCustodians(custodians []string, need int) error {
	if len(custodians) < 2 || len(custodians) > maxCustodians {
		return fmt.Errorf("a key takes 2 to %d custodians, not %d", maxCustodians, len(custodians))
	}
	if need < 2 || need > len(custodians) {
		return fmt.Errorf("with %d custodians, the shares needed must be from 2 to %[1]d, not %d", len(custodians), need)
	}
	seen := map[string]bool{}
	for _, name := range custodians {
		folded := strings.ToLower(name) // as some file systems do
		switch {
		case !custodianName.MatchString(name):
			return fmt.Errorf("the custodian %q needs a name of up to 50 letters, digits, dots, dashes and underscores", name)
		case seen[folded]:
			return fmt.Errorf("the custodian %s is named twice", name)
		}
		seen[folded] = true
	}
	return nil
}

// Split returns a share for each custodian. Any need of them open the secret.
func Split(secret []byte, label Label, custodians []string, need int) ([]Share, error) {
	if err := CheckCustodians(custodians, need); err != nil {
		return nil, err
	}
	if len(secret) > maxSecretBytes {
		return nil, fmt.Errorf("a secret may have %d bytes, not %d", maxSecretBytes, len(secret))
	}
	scalar := field.RandomScalar(rand.Reader)
	box, err := boxOf(scalar, label)
	if err != nil {
		return nil, err
	}
	description := Description{Label: label, Need: need, Custodians: custodians, Sealed: box.Seal(nil, nil, secret, nil)}
	all := make([]Share, len(custodians))
	for i, point := range secretsharing.New(rand.Reader, uint(need-1), scalar).Share(uint(len(all))) {
		if all[i].Value, err = point.Value.MarshalBinary(); err != nil {
			return nil, err
		}
		digest := sha256.Sum256(all[i].Value)
		description.Digests = append(description.Digests, digest[:])
	}
	for i := range all {
		all[i] = Share{version, description, description.fingerprint(), i + 1, all[i].Value}
	}
	return all, nil
}

// boxOf returns the cipher that seals the secret of a split.
func boxOf(scalar group.Scalar, label Label) (cipher.AEAD, error) {
	raw, err := scalar.MarshalBinary()
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, raw, nil, "kestrel shares of "+label.Holds+" "+label.Public, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// check requires that a share is as Split made it, given that its fingerprint is the true one.
func (s Share) check() error {
	digest := sha256.Sum256(s.Value)
	switch {
	case s.Version != version:
		return fmt.Errorf("it has version %d, and this program reads version %d", s.Version, version)
	case s.Fingerprint != s.fingerprint(), len(s.Digests) != len(s.Custodians), CheckCustodians(s.Custodians, s.Need) != nil:
		return fmt.Errorf("%w: its description has changed", errDamaged)
	case s.Number < 1, s.Number > len(s.Digests), !bytes.Equal(s.Digests[s.Number-1], digest[:]):
		return fmt.Errorf("%w: its secret part has changed", errDamaged)
	}
	return nil
}

var errDamaged = errors.New("the share is damaged")

// open returns the secret of enough checked, distinct shares of one split.
func open(some []Share) ([]byte, error) {
	points := make([]secretsharing.Share, len(some))
	for i, s := range some {
		points[i] = secretsharing.Share{ID: field.NewScalar().SetUint64(uint64(s.Number)), Value: field.NewScalar()}
		if err := points[i].Value.UnmarshalBinary(s.Value); err != nil {
			return nil, err
		}
	}
	scalar, err := secretsharing.Recover(uint(some[0].Need-1), points)
	if err != nil {
		return nil, err
	}
	box, err := boxOf(scalar, some[0].Label)
	if err != nil {
		return nil, err
	}
	return box.Open(nil, nil, some[0].Sealed, nil)
}
