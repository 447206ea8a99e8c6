package hl7

import (
	"testing"

	"example.com/kestrel/client"
)

// An acceptor sees a message before it is ordered, and could append it first as its own hospital's.
func TestAnotherHospitalsCopyIsNotTakenForAResend(t *testing.T) {
	payload := []byte("MSH|^~\\&|CPOE|NORTH|||20270104||RDE^O11|17|P|2.5\rPID|||ann\r")
	m, err := parse(payload)
	if err != nil {
		t.Fatal(err)
	}
	history := &client.History{Entries: make([]client.Entry, 1)}
	for origin, resend := range map[string]bool{"north": true, "south": false} {
		history.Entries[0].Origin, history.Entries[0].Payload = origin, payload
		summary, err := summarize(history, "north")
		check(t, err)
		if _, decided := (order{message: m, digest: digestOf(m)}).judge(&summary, DefaultResendWindow); decided != resend {
			t.Errorf("a copy from %s is taken for a resend: %v", origin, decided)
		}
	}
}
