package ledger

import "crypto/ed25519"

// An Endorsement is an acceptor's word that a node was a member, and neither revoked nor convicted, at some time.
// The node passes it on to its clients, as a TLS server staples an OCSP response. It is no part of any offence.
//
// The signature also covers a nonce, which only its asker needs and so is not encoded. That is zero unless one client has asked.
type Endorsement struct {
	Signer    Key
	Member    Key
	Time      uint64 // by the signer's clock, in Unix milliseconds
	Signature Signature
}

func (a *Endorsement) message(log Hash, nonce Nonce) []byte {
	return message(kindEndorsement, func(c *Codec) {
		log.Code(c)
		a.Signer.Code(c)
		a.Member.Code(c)
		Uint64(c, &a.Time)
		(*Hash)(&nonce).Code(c)
	})
}

// Endorse signs that a node is a member of a log at a time.
func Endorse(log Hash, member Key, time uint64, nonce Nonce, key ed25519.PrivateKey) *Endorsement {
	a := &Endorsement{Signer: KeyOf(key), Member: member, Time: time}
	a.Signature = sign(key, a.message(log, nonce))
	return a
}

// Verify checks the signature. The caller must know that the signer is an acceptor.
func (a *Endorsement) Verify(log Hash, nonce Nonce) error {
	return verify(a.Signer, a.message(log, nonce), a.Signature)
}

// Code codes the endorsement.
func (a *Endorsement) Code(c *Codec) {
	a.Signer.Code(c)
	a.Member.Code(c)
	Uint64(c, &a.Time)
	a.Signature.Code(c)
}
