package liar

import (
	"bytes"

	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A Forgery has a liar that leads give each side a pack of Entries, with Old in the middle of the
// first side's and New in the middle of the second's. The entries are its own hospital's, since it can
// sign for no other. Whatever the first side appends comes after that pack, on both sides.
type Forgery struct {
	Old, New            string
	Entries, EntryBytes int
}

type forger struct {
	credentials *enrol.Credentials
	log         ledger.Hash
	forgedEnd   ledger.Position // the log's length once the forged packs are listed; 0 until they are made
}

// forge gives each face its pack, once there are orders to.
func (l *liar) forge() {
	forgery := l.orders.Forgery
	if forgery == nil || l.forgedEnd > 0 {
		return
	}
	signer := l.credentials.Enrolment
	for i, dose := range []string{forgery.Old, forgery.New} {
		entries, status := make([][]byte, forgery.Entries), l.faces[i].Status()
		for j := range entries {
			e := ledger.Entry{Origin: signer.Hospital, System: "pharmacy", Writer: "forger", Sequence: uint64(j + 1), Payload: []byte(dose)}
			if j != forgery.Entries/2 {
				e.Payload = bytes.Repeat([]byte("."), forgery.EntryBytes)
			}
			entries[j] = ledger.Marshal(&e)
		}
		header := ledger.PackHeader{Signer: *signer, Era: status.Membership.Generation.Era(), Run: 1, Number: 1, Last: status.Committed.Height + ledger.PackWindow/2}
		p, _, err := pack.Make(l.log, l.credentials.PrivateKey, header, entries, nil)
		if err != nil {
			panic("liar: the forgery does not fit in a pack: " + err.Error())
		}
		l.faces[i].Submit(p, mempool.Everything)
		l.forgedEnd = status.Committed.End() + ledger.Position(forgery.Entries)
	}
}

// share reports whether it has taken a frame for the forgery. It ignores the first side's offers until
// both forged packs are committed, and then passes those offers to both faces.
func (l *liar) share(in frame) bool {
	if l.orders.Forgery == nil || !l.onSide(0, in.from) {
		return false
	}
	m, _ := paxos.Decode(in.bytes)
	if _, offer := m.(*mempool.Offer); !offer {
		return false
	}
	if min(l.faces[0].Status().Committed.End(), l.faces[1].Status().Committed.End()) >= l.forgedEnd {
		l.hear(l.faces[0], in.from, in.bytes)
		l.hear(l.faces[1], in.from, in.bytes)
	}
	return true
}
