package forks

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/audit"
)

// Check requires of an audit that it finds the fork, proves the attack's offence
// against every liar, and names no one else.
func (a Attack) Check(fork bool, findings []audit.Finding) error {
	var errs []error
	if !fork {
		errs = append(errs, errors.New("the audit found no fork"))
	}
	for _, found := range findings {
		if !slices.Contains(a.Liars, found.Node) {
			errs = append(errs, fmt.Errorf("an honest node is named: %s", found.Sentence))
		}
	}
	for _, name := range a.Liars {
		if !slices.ContainsFunc(findings, func(found audit.Finding) bool { return found.Node == name && found.Offence == a.Offence }) {
			errs = append(errs, fmt.Errorf("the audit did not name %s for %s", name, a.Offence))
		}
	}
	return errors.Join(errs...)
}
