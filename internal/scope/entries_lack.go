package scope

import (
	"fmt"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A LackError names an owed entry that a scoped node cannot get, so that its clients take no other nodes' word that there is none.
type LackError struct {
	Entry *api.LackedEntry
	Cause error
}

func (e *LackError) Error() string {
	return fmt.Sprintf("this node has yet to get the entry at position %d: %v", e.Entry.GetPosition(), e.Cause)
}

func (e *LackError) Unwrap() error { return e.Cause }

func (e *Entries) lack(w *want, cause error) error {
	position := w.positions[len(w.got)]
	lacked := &api.LackedEntry{Position: uint64(position), Era: e.patients.era(), Origin: w.listing.Signer.Hospital}
	if keys, _, err := e.patients.keys.at(w.block, []ledger.Position{position}, ""); err == nil {
		lacked.KeyHash = keys[0].hash[:]
	}
	return &LackError{lacked, cause}
}
