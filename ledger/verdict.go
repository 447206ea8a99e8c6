package ledger

import (
	"encoding/json"
	"fmt"
	"slices"
)

// ProofFormat is the "format" field of a verdict's JSON form.
const ProofFormat = "kestrel-proof-1"

// A Verdict is the proofs that one audit found. It is what a proof file holds.
type Verdict []*Proof

// Covers reports whether the verdict already has a proof of p's offence against the same accused.
// A lie convicts a key for good. Nodes that have only lost state may be seated again, so each era needs its own proof of that.
func (v Verdict) Covers(p *Proof) bool {
	return slices.ContainsFunc(v, func(o *Proof) bool {
		return o.Offence == p.Offence && slices.Equal(o.Accused, p.Accused) && (p.Offence.Lie() || o.Era() == p.Era())
	})
}

// CheckVerdict requires at least one proof, and no bad one.
func (l *Lineage) CheckVerdict(v Verdict) error {
	if len(v) == 0 {
		return fmt.Errorf("%w: there is no proof in it", ErrMalformed)
	}
	for _, p := range v {
		if err := l.CheckProof(p); err != nil {
			return err
		}
	}
	return nil
}

type verdictJSON struct {
	Format string      `json:"format"`
	Proofs []proofJSON `json:"proofs"`
}

type proofJSON struct {
	Offence  Offence     `json:"offence"`
	Accused  []Enrolment `json:"accused"`
	Evidence []byte      `json:"evidence"`
}

func (v Verdict) MarshalJSON() ([]byte, error) {
	j := verdictJSON{ProofFormat, []proofJSON{}}
	for _, p := range v {
		j.Proofs = append(j.Proofs, proofJSON{p.Offence, p.Accused, Marshal(fields(p.codeEvidence))})
	}
	return json.Marshal(j)
}

func (v *Verdict) UnmarshalJSON(data []byte) error {
	var j verdictJSON
	if err := unmarshalExactly(data, &j); err != nil {
		return err
	}
	if j.Format != ProofFormat {
		return fmt.Errorf("%w: format is %q, want %q", ErrMalformed, j.Format, ProofFormat)
	}
	*v = nil
	for _, written := range j.Proofs {
		p := &Proof{Offence: written.Offence, Accused: written.Accused}
		if err := Unmarshal(written.Evidence, fields(p.codeEvidence)); err != nil {
			return fmt.Errorf("evidence: %w", err)
		}
		*v = append(*v, p)
	}
	return nil
}
