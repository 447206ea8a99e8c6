// Package keytable verifies the Ed25519 signatures of busy keys with tables of their multiples.
//
// A node meets the same few dozen keys thousands of times a second. With a table for the key, the equation
// that crypto/ed25519 checks takes 75 additions of points, and no doublings. It is the same equation, with no
// cofactor, on the same integers. So a signature passes here exactly when an auditor would pass it.
//
// table.go has the arithmetic, and this file decides which keys have tables.
package keytable

import (
	"crypto/ed25519"
	"crypto/fips140"
	"sync"
	"sync/atomic"

	"example.com/kestrel/ledger"
)

const (
	// earnedAfter is how many good signatures earn a key its table, which takes as long to make as about twenty do to verify.
	earnedAfter = 64
	// When either bound is reached, all keys start again. The tables take 32 MB at most.
	maxTables, maxKeys = 192, 4096
)

// Use has package ledger verify with tables, for the rest of the process. In FIPS 140 mode it does nothing.
func Use() {
	if !fips140.Enabled() {
		ledger.SetVerifier(shared.verify)
	}
}

var shared verifier

// A verifier is the keys that have lately made good signatures. Its zero value is ready, and safe for concurrent use.
type verifier struct {
	mu      sync.RWMutex
	signers map[ledger.Key]*signer
	tables  int
}

type signer struct {
	good  int // under the verifier's lock
	table atomic.Pointer[table]
}

// verify gives the same answer as [ed25519.Verify].
func (v *verifier) verify(key ledger.Key, message []byte, sig ledger.Signature) bool {
	if t := v.tableOf(key); t != nil {
		return t.verify(key, message, sig)
	}
	if !ed25519.Verify(key[:], message, sig[:]) {
		return false
	}
	if s := v.credit(key); s != nil {
		s.table.Store(negated(key))
	}
	return true
}

func (v *verifier) tableOf(key ledger.Key) *table {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if s := v.signers[key]; s != nil {
		return s.table.Load()
	}
	return nil
}

// credit counts a good signature, and returns its signer if that one earns the table.
func (v *verifier) credit(key ledger.Key) *signer {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.signers == nil || v.tables == maxTables || len(v.signers) == maxKeys {
		v.signers = map[ledger.Key]*signer{}
		v.tables = 0
	}
	s := v.signers[key]
	if s == nil {
		s = new(signer)
		v.signers[key] = s
	}
	s.good++
	if s.good != earnedAfter {
		return nil
	}
	v.tables++
	return s
}
