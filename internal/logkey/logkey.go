// Package logkey holds the secrets of a sealed archive. docs/design/sealing.md describes the design.
//
// A log key seals objects, and every full node has them all. The archive key is an X25519 pair: acceptors wrap the log keys
// to its public half, and its private half is kept offline, whole or as shares. So there are two ways to open the archive.
//
//	logkey.go  a log key, and its id
//	ring.go    a set of them, and its file
//	escrow.go  the archive key, and wraps
//	cipher.go  an object's content under a log key
package logkey

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"example.com/kestrel/ledger"
)

// A Key seals objects. It is secret, and prints as its id.
type Key [32]byte

// New draws a key.
func New() (k Key) {
	rand.Read(k[:])
	return k
}

// ID names the key in the log and in objects. A node can check a key that a peer gives it against the id that the log has.
func (k Key) ID() ledger.Hash {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte("kestrel log key id"))
	return ledger.Hash(mac.Sum(nil))
}

// Format keeps the key out of logs and errors, whatever the verb.
func (k Key) Format(f fmt.State, _ rune) { _, _ = fmt.Fprintf(f, "log key %v", k.ID()) }

func (k *Key) Code(c *ledger.Codec) { c.Fixed(k[:]) }
