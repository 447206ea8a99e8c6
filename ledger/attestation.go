package ledger

import "crypto/ed25519"

const kindAttestation Kind = 23

// An Attestation is what a node signs when it has put a run of blocks in the archive, or has read the run back and
// checked it. Acceptors let entries go on the word of two hospitals. It is no part of any offence.
type Attestation struct {
	Marker Hash   // names the archive
	First  Height // the run's first block
	Tip    Tip    // and its last

	// The run's evidence object, which names the others. The objects go on to a certified block, Through.
	Through Height
	Era     uint64 // of that block
	Bytes   uint64
	Object  Hash
}

// Sign returns the node's signature on the attestation.
func (c *Attestation) Sign(log Hash, private ed25519.PrivateKey) Signature {
	return sign(private, c.message(log, KeyOf(private)))
}

// Verify checks that the node signed the attestation.
func (c *Attestation) Verify(log Hash, node Key, signature Signature) error {
	return verify(node, c.message(log, node), signature)
}

func (c *Attestation) message(log Hash, node Key) []byte {
	return message(kindAttestation, func(codec *Codec) {
		log.Code(codec)
		node.Code(codec)
		c.Code(codec)
	})
}

func (c *Attestation) Code(codec *Codec) {
	c.Marker.Code(codec)
	Uint64(codec, &c.First)
	c.Tip.Code(codec)
	Uint64(codec, &c.Through)
	Uint64(codec, &c.Era)
	Uint64(codec, &c.Bytes)
	c.Object.Code(codec)
}
