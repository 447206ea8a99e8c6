package ledger

import "crypto/ed25519"

// kindWitness follows the statements' kinds, but a witness is no Statement: it is no part of any offence.
const kindWitness Kind = 8

// A Witness is a seat's word that it has itself checked the grounds for a deed, such as
// discarding old entries. It counts only in one round, up to a last height.
type Witness struct {
	By        Seat
	Signature Signature
}

// A Testimony is what witnesses sign.
type Testimony struct {
	Round Round
	Last  Height
	Deed  []byte // encoded by the replicated state
}

// Sign returns the seat's witness.
func (t Testimony) Sign(log Hash, by Seat, private ed25519.PrivateKey) Witness {
	return Witness{by, sign(private, t.message(log, by))}
}

// Verify checks that the witness's seat signed the testimony.
func (t Testimony) Verify(log Hash, w Witness) error {
	return verify(w.By.Node, t.message(log, w.By), w.Signature)
}

func (t Testimony) message(log Hash, by Seat) []byte {
	return message(kindWitness, func(c *Codec) {
		log.Code(c)
		by.Code(c)
		t.Round.Code(c)
		Uint64(c, &t.Last)
		c.Fixed(t.Deed)
	})
}

func (w *Witness) Code(c *Codec) {
	w.By.Code(c)
	w.Signature.Code(c)
}
