package state

import (
	"errors"
	"strconv"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/pack"
)

// Each system once had room of its own for 131,072 writers. These two have far fewer each.
func TestKnownBugOneSystemsWritersPushOutAnothers(t *testing.T) {
	var s Sessions
	h := s.hospitalOrNew("mercy")
	const each = MaxSessions/2 + 1
	for _, system := range []string{"pharmacy", "ward"} {
		for writer := range each {
			spot := h.locate(system, pack.HashWriter("@"+strconv.Itoa(writer)))
			old, _ := h.session(&spot)
			s.put(h, &spot, old, Session{Next: 2, Last: 1})
		}
	}
	var broken error
	if h.size < 2*each {
		broken = errors.New("writers are forgotten, though no system has 131,072")
	}
	knownbug.Expect(t, broken, "writers are forgotten")
}
