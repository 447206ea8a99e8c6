package ledger

import "crypto/ed25519"

// SignAccess signs the hash of a batch of a node's records of access.
func SignAccess(log, batch Hash, key ed25519.PrivateKey) Signature {
	return sign(key, accessMessage(log, batch))
}

// VerifyAccess checks what SignAccess made.
func VerifyAccess(log, batch Hash, node Key, s Signature) error {
	return verify(node, accessMessage(log, batch), s)
}

func accessMessage(log, batch Hash) []byte {
	return message(kindAccess, func(c *Codec) {
		log.Code(c)
		batch.Code(c)
	})
}
