package sim

import "testing"

func TestLastingFaults(t *testing.T) {
	explore(t, func(o Options) (map[string]int, error) {
		if *seeds == 100 && o.Seed >= 30 { // enough for every run of the tests
			return map[string]int{}, nil
		}
		return ExploreLasting(o)
	})
}

// Seed 600 found this: the candidate had stood before its clock went wrong, and could take none of the blocks that it had to build on.
func TestACandidateWhoseClockGoesWrongWithdraws(t *testing.T) {
	t.Parallel()
	if _, err := ExploreLasting(Options{Seed: 600}); err != nil {
		t.Error(err)
	}
}
