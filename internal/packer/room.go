package packer

import (
	"fmt"

	"example.com/kestrel/ledger"
)

// noRoom returns why the log takes nothing from this packer's hospital, if most of the other acceptors say so, or the only one does.
func (m *Packer) noRoom() error {
	var why string
	lead := 0
	for _, a := range m.acceptors {
		switch {
		case a.Local && len(m.acceptors) > 1:
		case a.session != nil && a.session.noRoom != "":
			why = a.session.noRoom
			lead++
		default:
			lead--
		}
	}
	if lead <= 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ledger.ErrEntry, why)
}

// refuseIfNoRoom answers the entries of a flight that no block could list, and so empties the flight.
func (m *Packer) refuseIfNoRoom(f *flight) {
	err := m.noRoom()
	if err == nil {
		return
	}
	for _, e := range f.entries {
		e.writer.out--
		m.answer(e, Answer{Err: err})
	}
	m.reviewWriters(f)
	f.entries = nil
}
