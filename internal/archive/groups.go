package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// Under groups/ a store has the charter of each round, with a certified block of that round. The object's name has the block's era and
// height. So a node finds whether the log has gone past its disk by one listing from its own round up, however many rounds came before.

// ErrUnproven reports an object that enrolled nodes have certified as a later round, and whose earlier charters cannot be had.
var ErrUnproven = errors.New("it claims a later round, and the charters that would bear that out are missing")

// A CertifiedRound is the content of an object under groups/.
type CertifiedRound struct {
	Charter     ledger.Charter // with no anchor
	Proposal    ledger.Proposal
	Certificate ledger.Certificate
	Recovery    *ledger.Recovery // that began the round's era; nil in era 0
}

func (r *CertifiedRound) Code(c *ledger.Codec) {
	r.Charter.Code(c)
	r.Proposal.Code(c)
	r.Certificate.Code(c)
	ledger.Optional(c, &r.Recovery)
}

func (r *CertifiedRound) name() Name {
	return nameAt(r.Proposal.Height, r.Proposal.Round.Generation.Era())
}

// checkAlone makes the checks that need no earlier charter: a majority of a lawful group of enrolled nodes has certified the block.
func (r *CertifiedRound) checkAlone(lineage *ledger.Lineage) error {
	c, era := &r.Charter, r.Charter.Round.Generation.Era()
	switch {
	case c.Anchor != nil || r.Proposal.Charter != c.Hash() || r.Proposal.Round != c.Round || r.Certificate.Tip != r.Proposal.Tip():
		return errors.New("its charter, block and certificate do not go together")
	case (r.Recovery == nil) != (era == 0), r.Recovery != nil && r.Recovery.Era() != era:
		return errors.New("it lacks the recovery of its era")
	case r.Recovery != nil:
		if err := lineage.AddRecovery(r.Recovery); err != nil {
			return err
		}
	}
	if err := c.Acceptors.Check(lineage.Genesis().Policy.LeastAcceptors); err != nil {
		return err
	}
	var voters []ledger.Seat
	for _, vote := range r.Certificate.Statements() {
		i := slices.IndexFunc(c.Enrolments, func(e ledger.Enrolment) bool { return e.Key == vote.By.Node && e.Seatable })
		if i < 0 || !c.Acceptors.Has(vote.By) || slices.Contains(voters, vote.By) {
			return fmt.Errorf("%v has no vote in it", vote.By)
		} else if err := errors.Join(c.Enrolments[i].Verify(lineage.Root(era), ledger.RoleNode), vote.Verify(lineage.ID())); err != nil {
			return err
		}
		voters = append(voters, vote.By)
	}
	if len(voters) < c.Acceptors.Majority() {
		return errors.New("it has too few votes")
	}
	return nil
}

// checkLine verifies the round against genesis, with the charters that the lineage lacks from the store. It gives ErrUnproven if some are not there.
func (a *Archive) checkLine(ctx context.Context, lineage *ledger.Lineage, r *CertifiedRound) error {
	base := &r.Charter.Base.Header
	if err := NewReader(a, lineage).LearnLine(ctx, base, base.Height); err != nil {
		return err
	}
	err := lineage.Add(&r.Charter)
	if errors.Is(err, ledger.ErrUnknownCharter) {
		return fmt.Errorf("object %s: %w", r.name().path(groups), ErrUnproven)
	} else if err == nil {
		err = lineage.CheckCommit(&ledger.Commit{Proposals: []ledger.Proposal{r.Proposal}, Certificate: r.Certificate})
	}
	return damaged(groups, r.name(), err)
}

// eachRound visits the objects that pass checkAlone, from a height of an era up and through every later era, until visit returns false.
// Each comes with a branch of the lineage that has its era's recovery.
func (a *Archive) eachRound(ctx context.Context, lineage *ledger.Lineage, era uint64, from ledger.Height, visit func(*ledger.Lineage, *CertifiedRound) bool) (err error) {
	onwards := a.oneEra(groups, era, from)
	onwards.before = ""
	listErr := merge(ctx, rightSized(func(n Name) bool {
		r, branch := new(CertifiedRound), lineage.Branch()
		if failure := a.get(ctx, groups, n, r); failure != nil && !Lacks(failure) {
			err = failure
			return false
		} else if failure != nil || r.name().Range != n.Range || r.name().Era != n.Era || r.checkAlone(branch) != nil {
			return true
		}
		return visit(branch, r)
	}), onwards)
	return errors.Join(err, listErr)
}

// A RoundSearch is what a store has shown of the rounds from some height up.
type RoundSearch struct {
	// Found says that it has some round there.
	Found bool
	// Later is the verified certificate of the first round there that is above the searcher's, or nil.
	Later *ledger.Certificate
}

// FindLaterRound looks for a round above a node's own, from a height of an era up. If it can verify none, and some may be true, it gives ErrUnproven.
func (a *Archive) FindLaterRound(ctx context.Context, lineage *ledger.Lineage, own ledger.Round, era uint64, from ledger.Height) (search RoundSearch, _ error) {
	var doubt error
	err := a.eachRound(ctx, lineage, era, from, func(branch *ledger.Lineage, r *CertifiedRound) bool {
		if !own.Less(r.Charter.Round) {
			search.Found = true
			return true
		}
		switch err := a.checkLine(ctx, branch, r); {
		case err == nil:
			search = RoundSearch{Found: true, Later: &r.Certificate}
		case !Lacks(err) && !errors.Is(doubt, ErrUnproven):
			doubt = err
		}
		return search.Later == nil && ctx.Err() == nil
	})
	if search.Later != nil {
		return search, nil
	}
	return search, errors.Join(doubt, err, ctx.Err())
}

// HasRound reports whether the store gives, at or above a height, a sound object of a round that the lineage has, or of a later one that it has.
func (a *Archive) HasRound(ctx context.Context, lineage *ledger.Lineage, round ledger.Round, from ledger.Height) (has bool, _ error) {
	err := a.eachRound(ctx, lineage, round.Generation.Era(), from, func(branch *ledger.Lineage, r *CertifiedRound) bool {
		commit := ledger.Commit{Proposals: []ledger.Proposal{r.Proposal}, Certificate: r.Certificate}
		has = !r.Charter.Round.Less(round) && branch.CheckCommit(&commit) == nil
		return !has
	})
	return has, err
}

// PutRound stores a certified block of the lineage with its charter. The caller checks the marker.
func (a *Archive) PutRound(ctx context.Context, lineage *ledger.Lineage, block *ledger.Proposal, certificate *ledger.Certificate) error {
	charter := lineage.Charter(block.Charter)
	if charter == nil {
		return ledger.ErrUnknownCharter
	}
	r := &CertifiedRound{Charter: *charter, Proposal: *block, Certificate: *certificate, Recovery: lineage.Recovery(block.Round.Generation.Era())}
	r.Charter.Anchor = nil
	_, err := a.put(ctx, groups, r.name(), r)
	return err
}
