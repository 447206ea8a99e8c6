package custody

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const exposureCure = "so no disk is freed: apply the runbook's policy, or set history.deletable_archive"

// problems returns an archiver's. Another node speaks only of damage that it has found, and of what holds up its own drops.
func (m *Machine) problems(v *Verdict, listed []*store) (sentences []string) {
	heldUp := len(m.holding.Due.Common(v.Short.Union(v.spared))) > 0
	for _, s := range listed {
		if heldUp || m.log.Following && s.archivers.Has(m.config.Self) {
			sentences = append(sentences, s.placeProblem(listed))
		}
		if s.chores.readsTooSlowly() {
			sentences = append(sentences, "the archive is too slow to read back what this node would drop, so its disk is filling")
		}
		damaged := s.missing
		if s.witnesses() {
			damaged = damaged.Union(s.record.Damaged)
		}
		sentences = append(sentences, s.damageProblems(damaged, without(listed, s))...)
	}
	if m.leads() {
		sentences = append(sentences, m.shortage(listed))
	}
	return without(sentences, "")
}

// title is the store's name in a sentence.
func (s *store) title() string {
	if len(s.log.Membership.Stores) < 2 {
		return "the archive"
	}
	return "the archive's store " + s.name
}

// placeProblem says what is wrong at the store's address, or is empty.
func (s *store) placeProblem(listed []*store) string {
	var none ledger.Hash
	membership, v := s.log.Membership, &s.sight
	twin := slices.IndexFunc(listed, func(other *store) bool { return other != s && other.record.Marker == v.marker })
	switch {
	case !s.addressed():
		return fmt.Sprintf("the log has a store named %s: give its address under [history.stores] in this node's node.toml, and restart it", s.name)
	case v.err != nil:
		return fmt.Sprintf("%s is failing, so no disk can be freed: %v", s.title(), v.err)
	case s.present() && s.exposed() && membership.HasArchive() && !s.spare(listed):
		return fmt.Sprintf("%s%v, %s", s.prefix(), v.flaw, exposureCure)
	case s.present(), !s.answers(), v.last == none && s.record.Marker == none: // an acceptor is about to make a marker
		return ""
	case v.marker == none && s.record.Marker == none:
		return fmt.Sprintf("%s has no marker: mount it, or if it is lost run kestrel archive mark --id %x", s.title(), v.last[:])
	case v.marker == none: // the sentence is short enough for the status to show whole
		return fmt.Sprintf("%s has no marker: mount it, or if it is lost run kestrel archive mark --id %x", s.title(), s.record.Marker[:])
	case twin >= 0:
		return fmt.Sprintf("%s has the marker of the store %s: give each its own address, or remove the marker from a copy", s.title(), listed[twin].name)
	case s.record.Marker == none: // the log is about to record it
		return ""
	}
	return fmt.Sprintf("%s is not this log's, so nothing is dropped: its marker is %v, and the log's is %v", s.title(), v.marker, s.record.Marker)
}

// prefix names the store before a sentence that does not.
func (s *store) prefix() string {
	if len(s.log.Membership.Stores) < 2 {
		return ""
	}
	return "store " + s.name + ": "
}

// spare reports whether enough other stores are protected for this one to be only a backup.
func (s *store) spare(listed []*store) bool {
	others := slices.DeleteFunc(without(listed, s), func(other *store) bool { return other.exposed() || other.record.Leaving() })
	return len(others) >= s.log.Membership.CopiesNeeded()
}

// damageProblems tells the blocks that are lost from those that are withheld, are in another store, or are held here.
func (s *store) damageProblems(damaged ranges.Ranges, others []*store) (sentences []string) {
	if len(damaged) == 0 {
		return nil
	}
	last := func(set ranges.Ranges) ranges.Range { return set[len(set)-1] }
	if withheld := damaged.Common(s.withheld); len(withheld) > 0 {
		sentences = append(sentences, fmt.Sprintf("%san object of %v is withheld, not lost (runs in all: %d): %v", s.prefix(), last(withheld), len(withheld), s.whyWithheld))
		damaged = damaged.Minus(withheld)
	}
	if copied := damaged.Common(inAtLeast(1, others, func(other *store) bool { return !other.replaced() })); len(copied) > 0 {
		sentences = append(sentences, fmt.Sprintf("%s has lost %v (gaps in all: %d); it is being filled from another store", s.title(), last(copied), len(copied)))
		damaged = damaged.Minus(copied)
	}
	if held := damaged.Common(s.heldBeforeLosses()); len(held) > 0 {
		sentences = append(sentences, fmt.Sprintf("%v are on this node, not lost, but %s lacks them (runs in all: %d)", last(held), s.title(), len(held)))
		damaged = damaged.Minus(held)
	}
	if len(damaged) > 0 {
		loss := fmt.Sprintf("%s has lost %v (gaps in all: %d); nodes keep and upload again what they hold", s.title(), last(damaged), len(damaged))
		if s.log.Era > 0 {
			loss += fmt.Sprintf("; in this era a write-off is spelt lost=%d-%d@%d", last(damaged).Low, last(damaged).High, s.log.Era)
		}
		sentences = append(sentences, loss)
	}
	if s.refusal != nil {
		sentences = append(sentences, fmt.Sprintf("write nothing off: nodes hold lost blocks, and %s is failing to take them: %v", s.title(), s.refusal))
	}
	return sentences
}

// heldBeforeLosses returns each run of blocks that this node holds, and that ends at a declared loss.
// A segment must end on a certificate, so such a run may never be uploaded.
func (s *store) heldBeforeLosses() (held ranges.Ranges) {
	lost := s.log.Membership.Custody.Lost
	for _, run := range s.holding.Held.Minus(lost) {
		if lost.Has(run.High + 1) {
			held = append(held, run)
		}
	}
	return held
}

// shortage says which trimmed blocks have too few copies for a reason other than damage, or is empty.
func (m *Machine) shortage(listed []*store) string {
	membership := m.log.Membership
	short := membership.ShortOfCopies()
	for _, s := range listed {
		short = short.Minus(s.record.Damaged)
	}
	switch {
	case len(short) == 0:
		return ""
	case len(listed) < membership.CopiesNeeded():
		return fmt.Sprintf("%d blocks are in fewer than %d stores: run kestrel archive add, or kestrel archive copies %d", short.Count(), membership.CopiesNeeded(), len(listed))
	}
	return fmt.Sprintf("%d blocks are in fewer than %d stores, so nodes keep them until the stores are filled", short.Count(), membership.CopiesNeeded())
}

func (m *Machine) caveats(listed []*store) (sentences []string) {
	membership := m.log.Membership
	for _, s := range listed {
		switch flaw := s.sight.flaw; {
		case flaw == nil:
		case m.config.Deletable:
			sentences = append(sentences, fmt.Sprintf("%s%v, so any one node's credentials can destroy it", s.prefix(), flaw))
		case s.spare(listed):
			sentences = append(sentences, fmt.Sprintf("%s%v, so it is only a backup", s.prefix(), flaw))
		case !membership.HasArchive():
			sentences = append(sentences, fmt.Sprintf("%s%v, %s", s.prefix(), flaw, exposureCure))
		}
	}
	if len(listed) > 0 {
		sentences = append(sentences, listed[0].archivers.Caveat())
	}
	return without(sentences, "")
}
