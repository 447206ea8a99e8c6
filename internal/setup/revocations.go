package setup

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// A new era revokes again each key that is shown to have been revoked after its base: by a block that it gives up, or by operators' notes.
// A recovery has only one kind of revocation. So an operator's key that only its own hospital had revoked is then deposed too.

// revocationsDir has the notes that `kestrel revoke` leaves at the registrar's.
const revocationsDir = "revocations"

// RevocationsBeside returns the registrar's folder of notes, given that of a name in issued/.
func RevocationsBeside(issued string) string {
	return filepath.Join(issued, "..", "..", revocationsDir)
}

// A Revoked is a key that some source shows to have been revoked after the base.
type Revoked struct {
	Key  ledger.Key `json:"key"`
	Name string     `json:"name"` // empty if the registrar does not know the key
	// Again says that the new era revokes the key. Otherwise one other hospital has asked, and no source shows a second.
	Again bool `json:"again"`
}

// A revocationSearch gathers the hospitals' words on keys.
type revocationSearch struct {
	base    *state.Membership
	holders map[ledger.Key]holder
	asked   map[ledger.Key][]string // the hospitals that have revoked each key, by notes that are news to the base
}

// findRevoked weighs the notes, and the memberships of the blocks that are given up.
func (c *Consortium) findRevoked(lineage *ledger.Lineage, r *Restoration, base *state.Membership, later []*state.Membership) ([]Revoked, error) {
	holders, err := c.holders()
	if err != nil {
		return nil, err
	}
	s := revocationSearch{base: base, holders: map[ledger.Key]holder{}, asked: map[ledger.Key][]string{}}
	for _, h := range holders {
		s.holders[h.Key] = h
	}
	notes, err := c.revocationNotes(r)
	if err != nil {
		return nil, inputError{err}
	}
	for _, note := range notes {
		if err := s.addNote(lineage, note); err != nil {
			return nil, err
		}
	}
	keys := slices.Collect(maps.Keys(s.asked))
	for _, m := range later {
		for _, v := range m.Revoked {
			keys = append(keys, v.Key)
		}
		for _, h := range holders { // a recovery has no change that removes a hospital, so it revokes the keys
			if m.IsRemoved(h.Hospital) && !base.IsRemoved(h.Hospital) {
				keys = append(keys, h.Key)
			}
		}
	}
	slices.SortFunc(keys, ledger.Key.Compare)
	var revoked []Revoked
	for _, key := range slices.Compact(keys) {
		if v, news := s.judge(key, later); news {
			revoked = append(revoked, v)
		}
	}
	return revoked, nil
}

// revocationNotes returns those that were given, the registrar's, and those of the profile.
func (c *Consortium) revocationNotes(r *Restoration) ([]*kept.Revocation, error) {
	notes, err := kept.ReadRevocations(filepath.Join(c.dir, revocationsDir))
	if err == nil && r.Profile != nil && r.Profile.KeptDir != "" {
		var more []*kept.Revocation
		more, err = kept.ReadRevocations(r.Profile.KeptDir)
		notes = append(notes, more...)
	}
	return append(notes, r.Revocations...), err
}

// addNote counts a note whose operator is enrolled in some era, and was not deposed at the base.
func (s *revocationSearch) addNote(lineage *ledger.Lineage, note *kept.Revocation) error {
	inBase := slices.ContainsFunc(s.base.Revoked, func(v state.Revocation) bool { return v.Key == note.Key && v.By == note.Operator.Hospital })
	if inBase || s.base.Deposed(note.Key) || s.base.Disowns(note.Operator.Key, note.Operator.Hospital) { // whatever the log took from a deposed operator, it took before the base
		return nil
	}
	err := lineage.CheckAdminRequest(&note.AdminRequest, 0)
	for _, r := range lineage.AllRecoveries() {
		if err != nil {
			err = lineage.CheckAdminRequest(&note.AdminRequest, r.Era())
		}
	}
	if err != nil {
		return inputf("the note that revokes the key %x is damaged, or of another log (%v): leave it out, and name the key with --revoke if it was revoked", note.Key[:], err)
	}
	s.asked[note.Key] = append(s.asked[note.Key], note.Operator.Hospital)
	return nil
}

// judge reports whether the sources say more of a key than the base does.
func (s *revocationSearch) judge(key ledger.Key, later []*state.Membership) (_ Revoked, news bool) {
	h := s.holders[key]
	for _, m := range append([]*state.Membership{s.base}, later...) {
		if member := m.Member(key); member != nil {
			h.Name, h.Hospital = cmp.Or(h.Name, member.Name()), cmp.Or(h.Hospital, member.Enrolment.Hospital)
		}
	}
	var before []string
	for _, v := range s.base.Revoked {
		if v.Key == key {
			before = append(before, v.By)
		}
	}
	fresh := s.asked[key]
	hospitals := slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, fresh))))
	noted := len(fresh) > 0 && (len(hospitals) > 1 || h.Hospital == hospitals[0])
	inBlocks := slices.ContainsFunc(later, func(m *state.Membership) bool {
		return m.Deposed(key) || m.Revokes(key, h.Hospital) && !s.base.Revokes(key, h.Hospital)
	})
	return Revoked{key, h.Name, noted || inBlocks}, !s.base.Deposed(key) && (inBlocks || len(fresh) > 0)
}

// revokedAgain returns the keys that the new era is to revoke.
func revokedAgain(revoked []Revoked) (keys []ledger.Key) {
	for _, v := range revoked {
		if v.Again {
			keys = append(keys, v.Key)
		}
	}
	return keys
}
