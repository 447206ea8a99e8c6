package packer_test

import (
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/packer"
)

func TestAConflictWithNoProofTakesTwoHospitalsWord(t *testing.T) {
	conflict := func(r *api.TraceResponse) { *r = api.TraceResponse{Untraceable: []uint64{0}, Conflicting: []uint64{0}} }
	denial := func(r *api.TraceResponse) { *r = api.TraceResponse{Untraceable: []uint64{0}} }
	c := newCluster(t, 2)
	c.send(c.newPacker(), c.entry("w", 1, "one")).wantPositions(0)
	c.do(func() { c.homes[0].onTrace = conflict })
	c.send(c.newPacker(), c.entry("w", 1, "one")).wantPositions(0)
	c.do(func() { c.homes[0].onTrace, c.homes[1].onTrace = denial, conflict })
	c.send(c.newPacker(), c.entry("w", 1, "one")).wantError(packer.ErrUntraceable)
	c.do(func() { c.homes[0].onTrace = conflict })
	c.send(c.newPacker(), c.entry("w", 1, "not one")).wantError(packer.ErrConflict)
}
