package health

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/admin"
	"example.com/kestrel/ledger"
)

// Before protocol version 8 a cancellation takes whatever roles the leaver's first successor has by then, even another leaver's.
// A program that has version 8 keeps such a request out of the log. An earlier one does not, so the operator's client must.

// CancelNeedsCheck reports whether a member is leaving, and a node of an earlier release could commit the cancellation of that.
func CancelNeedsCheck(s *admin.Status, leaver string) bool {
	return s.Protocol < ledger.Protocol8 && named(s, leaver).Standing == "leaving" && slices.ContainsFunc(s.Members, func(m admin.Member) bool {
		return (m.Acceptor || slices.Contains(s.Acceptors, m.Name)) && m.Protocol < ledger.Protocol8
	})
}

// CheckCancellable refuses a cancellation if the actions show that the leaver's successor has given its roles up.
func CheckCancellable(actions []admin.Action, leaver string) (refusal error) {
	var successors []string
	holder := leaver // of its roles
	for _, action := range actions {
		if action.Refusal != "" {
			continue
		}
		if strings.HasPrefix(action.Command, "let the request for "+holder+" lapse") {
			holder, successors, refusal = leaver, nil, nil
		}
		verb, args := ledger.Command(action.Command).Split()
		for _, arg := range args {
			name, newcomer, _ := strings.Cut(arg, "=")
			if name == holder && verb == ledger.VerbReplace {
				holder = newcomer
			}
			switch {
			case newcomer == leaver, name == leaver && (verb == ledger.VerbCancel || verb == ledger.VerbAdd): // it had roles again
				holder, successors, refusal = leaver, nil, nil
			case name == leaver && verb == ledger.VerbReplace:
				successors = append(successors, newcomer)
			case slices.Contains(successors, name) && (verb == ledger.VerbReplace || verb == ledger.VerbRemove):
				refusal = fmt.Errorf("the roles of %s have gone on from %s, so a leader of an earlier release could undo another replacement: "+
					"see in kestrel actions which node has them, and run kestrel member replace NODE=%[1]s", leaver, name)
			}
		}
	}
	return refusal
}
