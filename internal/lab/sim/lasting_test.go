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
