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
	// unlessLinked, if set, is another key that the resource names. There is no flaw while that key is in the patient's chart.
	unlessLinked string
}

// flawsBy leaves out the flaws that a chart, which may be nil, excuses.
func (ch *change) flawsBy(c *chart) []flaw {
	return slices.DeleteFunc(slices.Clone(ch.allFlaws), func(f flaw) bool { return c != nil && f.unlessLinked != "" && c.links.Has(f.unlessLinked) })
}

func (ch *change) flawsOfPrescriptions() (flaws []flaw) {
	refusal := problemf(http.StatusUnprocessableEntity, "business-rule", "the authorizingPrescription is another patient's")
	for _, prescription := range ch.terms["prescription"] {
		if key, ok := keyOfID(prescription.code); ok && key != ch.key {
			flaws = append(flaws, flaw{refusal, []string{"authorizingPrescription"}, key})
		}
	}
	return flaws
}

// flawsOf takes a resource that passes [r4.ValidateStored].
func (p Patients) flawsOf(resource r4.Object) (flaws []flaw) {
	for _, name := range slices.Sorted(maps.Keys(resource)) {
		if fault := r4.ValidateMember(resource, name); fault != nil {
			flaws = append(flaws, flaw{refusal: malformed(fault), members: []string{name}})
		}
	}
	return append(flaws, p.flawsOfContainedOrders(resource)...)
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
