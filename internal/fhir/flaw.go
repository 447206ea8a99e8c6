package fhir

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"slices"

	"example.com/kestrel/internal/fhir/r4"
)

// A flaw breaks a rule that writes in the log may break too. So it refuses no resend of a stored write,
// and no update that leaves the members at fault as they are.
type flaw struct {
	refusal error
	members []string // of the resource; none if the flaw is in the criteria
}

// flawsOf takes a resource that passes [r4.ValidateStored].
func (p Patients) flawsOf(resource r4.Object) (flaws []flaw) {
	for _, name := range slices.Sorted(maps.Keys(resource)) {
		if fault := r4.ValidateMember(resource, name); fault != nil {
			flaws = append(flaws, flaw{malformed(fault), []string{name}})
		}
	}
	if err := p.checkContainedOrders(resource); err != nil {
		refusal := problemf(http.StatusUnprocessableEntity, "business-rule", "%v", err)
		flaws = append(flaws, flaw{refusal, []string{"contained", "subject"}})
	}
	return flaws
}

// checkFlawless is for a change that is no resend, and replaces no version.
func (ch *change) checkFlawless() error {
	if len(ch.flaws) == 0 {
		return nil
	}
	return ch.flaws[0].refusal
}

// checkFlawsAreOld refuses an update that has a flaw which the version that it replaces lacks.
func (s *server) checkFlawsAreOld(ctx context.Context, ch *change, by reader, replaced *entry) error {
	replaced, err := s.withText(ctx, ch.chartName(), by, replaced)
	if err != nil {
		return err
	}
	before, err := r4.Parse(replaced.body)
	if err != nil {
		return err
	}
	after, err := r4.Parse(ch.body)
	if err != nil {
		return err
	}
	before["meta"], after["meta"] = replaced.meta, ch.meta
	differs := func(name string) bool { return !reflect.DeepEqual(before[name], after[name]) }
	for _, f := range ch.flaws {
		if len(f.members) == 0 || slices.ContainsFunc(f.members, differs) {
			return f.refusal
		}
	}
	return nil
}
