package fhir

import (
	"cmp"
	"crypto/sha256"
	"sync"
)

// keysPerGeneration take about 40 MB.
const keysPerGeneration = 500_000

type shortHash [16]byte

func shortHashOf(text string) shortHash {
	sum := sha256.Sum256([]byte(text))
	return shortHash(sum[:])
}

// usedKeys has the patient of each of this bridge's latest Idempotency-Keys. The log finds a key only in one patient's chart.
type usedKeys struct {
	mu            sync.Mutex
	recent, older map[shortHash]shortHash
}

// claim reports false if the key is another patient's.
func (u *usedKeys) claim(idempotencyKey, patient string) bool {
	key, claimant := shortHashOf(idempotencyKey), shortHashOf(patient)
	u.mu.Lock()
	defer u.mu.Unlock()
	owner := cmp.Or(u.recent[key], u.older[key], claimant)
	if u.recent == nil || len(u.recent) >= keysPerGeneration {
		u.recent, u.older = map[shortHash]shortHash{}, u.recent
	}
	u.recent[key] = owner
	return owner == claimant
}
