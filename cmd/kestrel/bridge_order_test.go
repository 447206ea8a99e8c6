package main

import (
	"strings"
	"testing"
)

// The bridge hangs up on a sender that goes on after an AR. This sender connects again, and begins with its later message.
func TestACancellationNeverOvertakesItsOrderOnANewConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	b := c.inbound(c.ProfilePath(), "--timeout", "10s")
	order := hl7Message("RDE", "m1", "ann", "ORC|NW|7")
	check(t, c.Stop("n1"))
	b.answers(order, "\rMSA|AR|m1|")
	check(t, c.Start(deadline(t), "n1"))
	wantAck(t, b.insist(hl7Message("RDE", "m2", "ann", "ORC|CA|7")), "\rMSA|AA|m2|", "\rZKR|0|")
	other := hl7Message("RDE", "m3", "ann", "ORC|NW|8")
	wantAck(t, b.insist(other), "\rMSA|AA|m3|")
	wantAck(t, b.insist(order), "\rMSA|AE|m1|", "\rZKW|0|")

	// This bridge has seen nothing of the order, and has just appended the patient's last entry.
	second := c.inbound(c.ProfilePath())
	wantAck(t, second.insist(strings.Replace(other, "m3", "m4", 1)), "\rMSA|AA|m4|")
	wantAck(t, second.insist(order), "\rMSA|AE|m1|", "\rZKW|0|")
	c.wantMessages(3)
}
