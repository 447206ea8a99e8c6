package health

import (
	"strings"
	"testing"

	"example.com/kestrel/admin"
	"example.com/kestrel/ledger"
)

func TestACancellationIsRefusedOnceTheSuccessorHasPassedItsRolesOn(t *testing.T) {
	for commands, refused := range map[string]bool{
		"replace n1=n4": false,
		"replace n1=n4, replace n2=n5, replace n5=n6, release n5":    false,
		"replace n1=n4, !replace n4=n5":                              false,
		"replace n1=n4, replace n4=n5, replace n5=n1, replace n1=n4": false,
		"replace n1=n4, replace n4=n5, replace n2=n4":                true,
		"replace n1=n4, replace n4=n5, replace n2=n4, replace n1=n4": true,
		"replace n3=n6 n1=n4, remove n4, replace n2=n4":              true,

		"replace n1=n4, let the request for n4 lapse, replace n3=n4, replace n4=n6, replace n1=n7": false,
		"replace n1=n4, replace n4=n5, let the request for n5 lapse, replace n1=n7":                false,
		"replace n1=n4, replace n4=n5, replace n2=n4, let the request for n4 lapse, replace n3=n4": true,
	} {
		var actions []admin.Action
		for command := range strings.SplitSeq(commands, ", ") {
			action := admin.Action{Command: command}
			if command[0] == '!' {
				action = admin.Action{Command: command[1:], Refusal: "it was overtaken"}
			}
			actions = append(actions, action)
		}
		if err := CheckCancellable(actions, "n1"); (err != nil) != refused {
			t.Errorf("after %s: got %v", commands, err)
		}
	}
}

func TestACancellationNeedsACheckOnlyBesideAnEarlierRelease(t *testing.T) {
	for program, want := range map[ledger.Protocol]bool{ledger.Protocol7: true, ledger.Protocol8: false} {
		s := &admin.Status{Protocol: ledger.Protocol7, Acceptors: []string{"n1"}, Members: []admin.Member{
			{Name: "n1", Standing: "leaving", Protocol: program},
			{Name: "n4", Standing: "serving", Acceptor: true, Protocol: ledger.Protocol8},
		}}
		if got := CancelNeedsCheck(s, "n1"); got != want {
			t.Errorf("beside a program of version %d: got %v", program, got)
		}
	}
}
