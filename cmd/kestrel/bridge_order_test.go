package main

import (
	"errors"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

// The bridge hangs up on a sender that goes on after an AR. This sender connects again, and begins with its later message.
func TestKnownBugACancellationOvertakesItsOrderOnANewConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	b := c.inbound(c.ProfilePath(), "--timeout", "10s")
	order := hl7("RDE", "m1", "ann", "ORC|NW")
	check(t, c.Stop("n1"))
	b.answers(order, "\rMSA|AR|m1|")
	check(t, c.Start(deadline(t), "n1"))
	cancelled := b.insist(hl7("RDE", "m2", "ann", "ORC|CA"))
	ordered := b.insist(order)
	var broken error
	if strings.Contains(cancelled, "\rZKR|0|") && strings.Contains(ordered, "\rZKR|1|") {
		broken = errors.New("the cancellation is before its order")
	}
	knownbug.Expect(t, broken, "before its order")
}
