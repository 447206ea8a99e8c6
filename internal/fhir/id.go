package fhir

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"net/url"
	"strings"

	"example.com/kestrel/internal/bridge"
)

// A resource's id is its patient's key, ".k", and the hash of the request that created it. So any bridge finds a resource
// by a lookup of the patient, and needs no table of ids. A byte of the key that an id may not hold is a dot and two hexadecimal digits.

const (
	idJoint      = ".k" // which other servers' ids, such as RX-20270104001, seldom have
	maxIDLetters = 64   // FHIR's limit
	// hashLetters make 55 bits, which need only tell one patient's requests apart.
	hashLetters   = 11
	maxKeyLetters = maxIDLetters - len(idJoint) - hashLetters
)

var hashEncoding = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz")

func hashOf(parts ...string) string {
	hash := sha256.New()
	for _, part := range parts {
		_, _ = fmt.Fprintf(hash, "%d:%s", len(part), part)
	}
	return hashEncoding.EncodeToString(hash.Sum(nil))[:hashLetters]
}

func keyInID(key string) string {
	var text []byte
	for _, c := range []byte(key) {
		if c == '-' || '0' <= c && c <= '9' || 'A' <= c && c <= 'Z' || 'a' <= c && c <= 'z' {
			text = append(text, c)
		} else {
			text = fmt.Appendf(text, ".%02x", c)
		}
	}
	return string(text)
}

func newID(key, hash string) string { return keyInID(key) + idJoint + hash }

// keyOfID returns the patient of a resource, if the id is one that newID can make.
func keyOfID(id string) (key string, ok bool) {
	end := len(id) - len(idJoint) - hashLetters
	if end <= 0 {
		return "", false
	}
	key, err := url.PathUnescape(strings.ReplaceAll(id[:end], ".", "%"))
	return key, err == nil && bridge.CheckKey(key) == nil && id == newID(key, id[end+len(idJoint):])
}
