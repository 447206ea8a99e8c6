package health

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
)

func TestAHospitalHasNoNodeOnlyIfNoneIsHeardOrAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		silent, answers, drained []string
		healthy, routine         bool
	}{
		"one of two is down":            {silent: []string{"a"}, healthy: true},
		"one of two is drained":         {silent: []string{"a"}, drained: []string{"a"}, healthy: true},
		"one answers, though not heard": {silent: []string{"a", "b"}, answers: []string{"b"}, healthy: true},
		"both are down":                 {silent: []string{"a", "b"}},
		"one is drained, and one dead":  {silent: []string{"a", "b"}, drained: []string{"a"}},
		"both are drained":              {silent: []string{"a", "b"}, drained: []string{"a", "b"}, routine: true},
	} {
		s := &api.StatusResponse{Node: "n1", Leader: "n1", Fresh: true, Healthy: true, SilentReplicas: c.silent, Members: []*api.Member{
			{Name: "a", Hospital: "north", Replica: true}, {Name: "b", Hospital: "north", GatewayOnly: true}, {Name: "spare", Hospital: "north"},
			{Name: "gone", Hospital: "north", Replica: true, Standing: api.Standing_STANDING_RELEASED},
		}}
		for _, m := range s.Members {
			if slices.Contains(c.drained, m.Name) {
				m.DrainedUntilMs = 1
			}
		}
		v := OneWord(s)
		for _, node := range c.answers {
			v.TakeAnswer(node, nil, time.Now())
		}
		v.JudgeHospitals()
		if got := v.Describe(); got.Healthy != c.healthy || v.Routine != c.routine || slices.Contains(got.Unserved, "north") == c.healthy {
			t.Errorf("%s: healthy %v, routine %v, unserved %q", name, got.Healthy, v.Routine, got.Unserved)
		}
	}
}
