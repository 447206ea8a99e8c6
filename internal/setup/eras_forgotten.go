package setup

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/ledger"
)

// with adds the eras that the evidence shows and that have no record, as when the registrar's folder is from an old backup.
// It returns those by themselves too.
func (eras signedEras) with(shown []recovery.ShownEra, unused []uint) (all, forgotten signedEras, _ error) {
	for _, era := range shown {
		if slices.Contains(unused, uint(era.Recovery.Era())) {
			return nil, nil, inputf("era %d is not unused: the evidence has a charter of it. If a drill or a mistake began it, see --disown", era.Recovery.Era())
		}
		if !slices.ContainsFunc(eras, func(r *signedEra) bool { return r.Signed.Signature == era.Recovery.Signature }) {
			forgotten = append(forgotten, recordOf(era))
		}
	}
	all = slices.Concat(eras, forgotten)
	slices.SortStableFunc(all, func(a, b *signedEra) int { return cmp.Compare(a.Signed.Era(), b.Signed.Era()) })
	return all, forgotten, nil
}

// recordOf makes as much of an era's record as the evidence gives. Of its revocations, that is only the liar that its proof names.
func recordOf(era recovery.ShownEra) *signedEra {
	r := new(signedEra)
	r.Signed = *era.Recovery
	if era.First != nil {
		r.base, r.certificate = era.First.Base.Header, *era.First.BaseCertificate()
	}
	var proof ledger.Proof
	if ledger.Unmarshal(r.Signed.Proof, &proof) == nil && proof.Offence.Lie() && len(proof.Accused) > 0 {
		r.Changes = []state.Change{{Kind: state.Revoke, Node: proof.Accused[0].Key}}
	}
	return r
}

// after returns the numbers of the eras that began after a block's own.
func (eras signedEras) after(block *ledger.Header) (numbers []uint64) {
	for _, r := range eras {
		if r.follows(block) {
			numbers = append(numbers, r.Signed.Era())
		}
	}
	return numbers
}
