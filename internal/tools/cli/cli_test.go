package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestOutputAndExitCodes(t *testing.T) {
	outcomes := map[string]error{
		"failed": errors.New("broken"),
		"later":  fmt.Errorf("wrapped: %w", Exit(ExitLater, errors.New("busy"))),
	}
	for _, c := range []struct {
		args, out string
		code      int
	}{
		{"group do done", "position 7\n", ExitDone},
		{"group do done --json", `{"position":7}` + "\n", ExitDone},
		{"group do failed", "", ExitFailed},
		{"group do later --json", "", ExitLater},
		{"group do", "", ExitUsage},
		{"group do done --unknown", "", ExitUsage},
		{"group unknown", "", ExitUsage},
		{"unknown", "", ExitUsage},
	} {
		root := Root("program", "", Group("group", "", &cobra.Command{
			Use:  "do",
			Args: cobra.ExactArgs(1),
			RunE: func(cmd *cobra.Command, args []string) error {
				Progress(cmd, "working")
				if err := outcomes[args[0]]; err != nil {
					return err
				}
				return Print(cmd, map[string]int{"position": 7}, "position %d", 7)
			},
		}))
		var out, errs strings.Builder
		root.SetOut(&out)
		root.SetErr(&errs)
		code := Run(t.Context(), root, strings.Fields(c.args))
		if code != c.code || out.String() != c.out || strings.Contains(errs.String(), "program: ") != (code != ExitDone) {
			t.Errorf("%s: exit %d, output %q, errors %q; want exit %d, output %q", c.args, code, &out, &errs, c.code, c.out)
		}
	}
}
