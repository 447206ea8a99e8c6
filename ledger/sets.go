package ledger

import "crypto/ed25519"

// SignSets is a node's word on the hash of its sets of patients. The package internal/scope says what is hashed.
func SignSets(log, sets Hash, key ed25519.PrivateKey) Signature {
	return sign(key, setsMessage(log, sets))
}

// VerifySets checks what SignSets made.
func VerifySets(log, sets Hash, node Key, s Signature) error {
	return verify(node, setsMessage(log, sets), s)
}

func setsMessage(log, sets Hash) []byte {
	return message(kindSets, func(c *Codec) {
		log.Code(c)
		sets.Code(c)
	})
}
