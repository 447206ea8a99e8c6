package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// A Fork is two commits that cannot be in one log: the line of charters behind Kept has one that drops Dropped,
// or drops a block from which a recovery went on towards Dropped.
//
// A node that is restored from a backup gives a false account of its past, and is honest. Anyone can put its statements
// into quorums of a made-up group. So they name no one unless they opened a round, on one side of a fork.
type Fork struct {
	Dropped, Kept Commit
	Lineage       []*Charter // of both, each after its base's
}

// Drops reports whether the charter's round goes on without a block of an earlier round, which no recovery has written off.
func (c *Charter) Drops(h *Header) bool {
	return h.Round.Less(c.Round) && h.Above(&c.Base.Header) && !h.Round.Less(c.Since())
}

// DropsLine reports whether the charter drops a committed block, or the base of a recovery in that block's line of charters.
// Such a base is committed too, and may be all that a receipt of the new era shows of the old one.
func (c *Charter) DropsLine(h *Header, line []*Charter) bool {
	return c.Drops(h) || slices.ContainsFunc(line, func(d *Charter) bool { return d.Recovery != nil && c.Drops(&d.Base.Header) })
}

// checkFork applies rule P4.
func (l *Lineage) checkFork(p *Proof) error {
	f := p.Fork
	if f == nil {
		return errors.New("it shows no fork")
	}
	if err := f.Explains(p); err != nil {
		return err
	}
	own := NewLineage(l.genesis) // so that the proof is as good to anyone else
	if err := own.Add(f.Lineage...); err != nil {
		return err
	}
	return errors.Join(own.CheckCommit(&f.Dropped), own.CheckCommit(&f.Kept))
}

// Explains requires commits that conflict, and that the proof's statements had a part in that. It checks no signature.
func (f *Fork) Explains(p *Proof) error {
	if len(f.Dropped.Proposals) != 1 || len(f.Kept.Proposals) != 1 {
		return fmt.Errorf("%w: each commit of a fork must have one block", ErrMalformed)
	}
	byHash := map[Hash]*Charter{}
	for _, c := range f.Lineage {
		byHash[c.Hash()] = c
	}
	line := func(h *Header) (charters []*Charter) {
		for c := byHash[h.Charter]; c != nil; c = byHash[c.Base.Charter] {
			charters = append(charters, c)
		}
		return charters
	}
	block := &f.Dropped.Proposals[0].Header
	dropped := line(block)
	kept := line(&f.Kept.Proposals[0].Header)
	latest := slices.IndexFunc(kept, func(c *Charter) bool { return c.DropsLine(block, dropped) })
	if len(dropped) == 0 || latest < 0 {
		return errors.New("it shows no fork")
	}
	era := kept[latest].Round.Generation.Era()

	lines := map[*Charter]int{}
	for _, c := range slices.Concat(dropped, kept) {
		lines[c]++
	}
	used := []Quorum{{Of: dropped[0].Acceptors, Statements: f.Dropped.Certificate.Statements()}}
	var parting []Quorum // those on one side only, and of no later era than the fork
	for c, n := range lines {
		used = append(used, c.Quorums()...)
		if n == 1 && c.Round.Generation.Era() <= era {
			parting = append(parting, c.Quorums()...)
		}
	}
	if !p.restsOn(used, parting) {
		return errors.New("its statements had no part in its fork")
	}
	return nil
}

// restsOn reports whether the proof's quorums were both used, and one of them, or one of its pair, is among the parting.
func (p *Proof) restsOn(used, parting []Quorum) bool {
	if p.Offence == LostState {
		first, second := &p.Quorums[0], &p.Quorums[1]
		return first.among(used) && second.among(used) && (first.among(parting) || second.among(parting))
	}
	return slices.ContainsFunc(parting, func(q Quorum) bool { return q.has(&p.Pair[0]) || q.has(&p.Pair[1]) })
}

func (q *Quorum) among(quorums []Quorum) bool {
	encoded := Marshal(q)
	return slices.ContainsFunc(quorums, func(o Quorum) bool { return slices.Equal(o.Of, q.Of) && bytes.Equal(Marshal(&o), encoded) })
}

func (q *Quorum) has(e *Excerpt) bool {
	return slices.ContainsFunc(q.Statements, func(s Statement) bool {
		return s.Signature == e.Signature && bytes.Equal(Marshal(new(s.excerpt())), Marshal(e))
	})
}

func (f *Fork) Code(c *Codec) {
	f.Dropped.Code(c)
	f.Kept.Code(c)
	Pointers(c, &f.Lineage)
}
