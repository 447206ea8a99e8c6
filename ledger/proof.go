package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// A Proof shows that those it accuses committed an offence. It holds no
// patient data, and is checked against genesis alone.
type Proof struct {
	Offence Offence
	Accused []Enrolment // in order of key

	Pair    [2]Excerpt // unless the offence is LostState
	Gap     *Gap       // if the pair is a hidden round
	Quorums [2]Quorum  // if the offence is LostState
	Vouches []Vouch    // WrongVouch: one for each recalled statement. LostState: those the quorums need
	Fork    *Fork      // unless the offence is a lie

	Recovery *Recovery // names the root key of the enrolments here; nil if that is the one in genesis
}

// ProveLie returns the proof that node signed the firm statements a and b,
// which must be a Contradiction.
func ProveLie(node Enrolment, a, b *Statement) *Proof {
	p := &Proof{Offence: Contradiction(a, b), Accused: []Enrolment{node}, Pair: [2]Excerpt{a.excerpt(), b.excerpt()}}
	if p.Offence == HiddenRound {
		p.Gap = newGap(b.Listed, a.booking())
	}
	return p
}

// ProveWrongVouch returns the proof against the node that signed a and b, which must be a Contradiction,
// and against whoever vouched for those that are recalled. It returns nil if one of those was not vouched for.
// The caller must add the fork.
func ProveWrongVouch(node Enrolment, a, b *Statement, vouches []Vouch) *Proof {
	p := ProveLie(node, a, b)
	for _, s := range p.recalled() {
		i := slices.IndexFunc(vouches, func(v Vouch) bool { return v.covers(s) })
		if i < 0 {
			return nil
		}
		p.Vouches = append(p.Vouches, vouches[i])
	}
	p.Accused = append(p.Accused, p.operators()...)
	p.Offence = WrongVouch
	return p
}

// Names reports whether one of the accused is enrolled under the name.
func (p *Proof) Names(name string) bool {
	return slices.ContainsFunc(p.Accused, func(e Enrolment) bool { return e.Name == name })
}

// Era returns the era in which the offence was committed. The proof bears on no fork of another era.
func (p *Proof) Era() uint64 {
	hiding := &p.Pair[1].Statement
	if p.Offence == LostState && len(p.Quorums[1].Statements) > 0 {
		hiding = &p.Quorums[1].Statements[0]
	}
	switch { // by the field that each kind signs
	case hiding.Kind == KindProposal && hiding.Header != nil:
		return hiding.Header.Round.Generation.Era()
	case hiding.Kind == KindVote:
		return hiding.Tip.Round.Generation.Era()
	}
	return hiding.Round.Generation.Era()
}

// recalled returns those of the pair that are not firm.
func (p *Proof) recalled() (statements []*Statement) {
	for i := range p.Pair {
		if p.Pair[i].Recalled {
			statements = append(statements, &p.Pair[i].Statement)
		}
	}
	return statements
}

// operators lists, in order of key, those who signed the vouches.
func (p *Proof) operators() (operators []Enrolment) {
	for _, v := range p.Vouches {
		operators = append(operators, v.Operator)
	}
	slices.SortStableFunc(operators, func(a, b Enrolment) int { return a.Key.Compare(b.Key) })
	return slices.Compact(operators)
}

// CheckProof requires a proof of its offence against exactly those it accuses.
// It needs no charter but those in the proof.
func (l *Lineage) CheckProof(p *Proof) error {
	err := l.checkProof(p)
	if err == nil && !p.Offence.Lie() {
		err = l.checkFork(p)
	}
	if err != nil {
		return fmt.Errorf("no proof of %q: %w", p.Offence, err)
	}
	return nil
}

// checkProof applies rule P1 to a lie, P2 to a wrong vouch, and P3 to lost state.
func (l *Lineage) checkProof(p *Proof) error {
	if p.Recovery != nil {
		if err := l.CheckRecovery(p.Recovery); err != nil {
			return err
		}
	}
	for i := range p.Vouches {
		if err := l.checkVouch(&p.Vouches[i], l.rootUnder(p.Recovery)); err != nil {
			return err
		}
	}
	if p.Offence == LostState {
		return l.checkLostState(p)
	}
	shown, err := l.checkPair(p)
	recalled := p.recalled()
	switch {
	case err != nil:
		return err
	case p.Offence == WrongVouch:
		covers := func(v Vouch, s *Statement) bool { return v.covers(s) }
		if len(recalled) == 0 || !slices.EqualFunc(p.Vouches, recalled, covers) || !slices.Equal(p.Accused[min(1, len(p.Accused)):], p.operators()) {
			return errors.New("the accused did not vouch for each recalled statement")
		}
		return l.checkAccused(&Proof{Accused: p.Accused[:1], Recovery: p.Recovery}, []Key{p.Pair[0].By.Node})
	case p.Offence != shown:
		return fmt.Errorf("the statements show %q", shown)
	case len(recalled) > 0 || len(p.Vouches) > 0:
		return errors.New("only firm statements convict a node")
	}
	return l.checkAccused(p, []Key{p.Pair[0].By.Node})
}

// checkPair returns the offence that the pair would be if both were firm.
func (l *Lineage) checkPair(p *Proof) (Offence, error) {
	for i := range p.Pair {
		e := &p.Pair[i]
		if !e.wellFormed() {
			return "", ErrMalformed
		}
		if err := verify(e.By.Node, e.message(l.id), e.Signature); err != nil {
			return "", err
		}
	}
	shown := contradiction(&p.Pair[0].Statement, &p.Pair[1].Statement, func(booking Booking) bool {
		return p.Gap != nil && p.Gap.shows(&p.Pair[1], booking)
	})
	if shown == "" || p.Gap != nil && shown != HiddenRound {
		return "", errors.New("an honest node could sign both statements")
	}
	return shown, nil
}

// checkLostState requires two quorums of one group, each answering one question, whose common
// members all contradict themselves and outnumber the margin.
func (l *Lineage) checkLostState(p *Proof) error {
	for i := range p.Quorums {
		q := &p.Quorums[i]
		if len(q.Statements) == 0 || !slices.Equal(q.Of, p.Quorums[0].Of) {
			return errors.New("the quorums are empty, or of different groups")
		}
		least := l.genesis.Policy.LeastAcceptors
		if q.Statements[0].lists() {
			least = l.genesis.Policy.LeastMatchmakers
		}
		if err := errors.Join(q.Of.Check(least), l.checkQuorum(q, p.Vouches, q.Statements[0].answersWith)); err != nil {
			return err
		}
	}
	lost := Lost(&p.Quorums[0], &p.Quorums[1])
	if len(lost) <= p.Quorums[0].Of.margin(l.genesis.Policy.Margin) {
		return errors.New("the common members are too few, or one contradicts itself firmly or not at all")
	}
	return l.checkAccused(p, lost)
}

// answersWith reports whether s and o answer the same question.
func (s *Statement) answersWith(o *Statement) bool {
	switch {
	case s.Kind != o.Kind:
		return false
	case s.Kind == KindVote:
		return s.Tip == o.Tip
	case s.Kind == KindPromise:
		return s.Round == o.Round
	case s.Kind == KindMatch:
		return s.booking() == o.booking()
	default:
		return s.Kind == KindStop && s.Round.Generation == o.Round.Generation && s.Group == o.Group
	}
}

// Lost lists, in order, the nodes that are in both quorums, provided that each of them
// contradicts itself with at least one recalled statement. Otherwise it returns nil.
func Lost(first, second *Quorum) (nodes []Key) {
	for i := range first.Statements {
		for j := range second.Statements {
			switch a, b := &first.Statements[i], &second.Statements[j]; {
			case a.By != b.By:
			case Contradiction(a, b) == "" || !a.Recalled && !b.Recalled:
				return nil
			default:
				nodes = append(nodes, a.By.Node)
			}
		}
	}
	slices.SortFunc(nodes, Key.Compare)
	return nodes
}

// checkAccused requires that the proof accuses exactly these nodes, under their enrolled names.
func (l *Lineage) checkAccused(p *Proof, nodes []Key) error {
	if !slices.EqualFunc(p.Accused, nodes, func(e Enrolment, node Key) bool { return e.Key == node }) {
		return errors.New("the accused are not those who signed")
	}
	for i := range p.Accused {
		if err := p.Accused[i].Verify(l.rootUnder(p.Recovery), RoleNode); err != nil {
			return err
		}
	}
	return nil
}

func (p *Proof) Code(c *Codec) {
	c.String((*string)(&p.Offence))
	List(c, &p.Accused)
	p.codeEvidence(c)
}

// codeEvidence codes the part of a proof that its JSON form leaves in binary.
func (p *Proof) codeEvidence(c *Codec) {
	if p.Offence == LostState {
		p.Quorums[0].Code(c)
		p.Quorums[1].Code(c)
	} else {
		p.Pair[0].Code(c)
		p.Pair[1].Code(c)
		Optional(c, &p.Gap)
	}
	List(c, &p.Vouches)
	Optional(c, &p.Recovery)
	if !p.Offence.Lie() {
		Optional(c, &p.Fork)
	}
}
