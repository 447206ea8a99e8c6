package main

import (
	"io"
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

// The client's tests show that no report of progress outlasts a deadline.
func TestATimeoutThatIsGivenIsTheDeadlineOfAnOperatorsCommand(t *testing.T) {
	for _, line := range []string{"member replace a=b", "member add a", "member remove a", "member cancel a", "member waive a", "vouch a"} {
		for flag, want := range map[string]bool{"": false, " --timeout 0": false, " --timeout 1h": true} {
			args := append(strings.Fields(line+flag), "--profile", t.TempDir()) // so that it gets no further
			root := rootCommand()
			root.SetErr(io.Discard)
			cli.Run(t.Context(), root, args)
			cmd, _, err := root.Find(args)
			check(t, err)
			if _, has := cmd.Context().Deadline(); has != want {
				t.Errorf("%s%s has a deadline: %v", line, flag, has)
			}
		}
	}
}
