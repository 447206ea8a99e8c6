package recovery

import (
	"slices"

	"example.com/kestrel/ledger"
)

// learnEras notes the eras that the folders have been in. An era with no commit has no charter, so its
// recovery is taken from those that were signed earlier. What it gave up is then no longer taken for the log.
func (s *Survivors) learnEras(earlier []*ledger.Recovery) error {
	for _, f := range s.folders {
		s.eras = append(s.eras, f.era)
	}
	for _, r := range earlier {
		if !slices.Contains(s.eras, r.Era()) {
			continue
		}
		if err := s.lineage.AddRecovery(r); err != nil {
			return err
		}
	}
	return nil
}

// Shows reports whether the survivors show that an era has reached some node.
func (d *Draft) Shows(era uint64) bool {
	return d.lineage.Recovery(era) != nil || slices.Contains(d.eras, era)
}
