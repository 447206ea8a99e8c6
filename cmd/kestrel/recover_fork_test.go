package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/ledger"
)

func TestARecoveryAfterAForkSaysThatAnyEntryMayBeLost(t *testing.T) {
	for forked, want := range map[bool]string{false: "FROM POSITION 60 ON", true: "FROM POSITION 0 ON"} {
		var out strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(&out)
		check(t, printRestored(cmd, &setup.Restored{Base: ledger.Header{First: 60}, Forked: forked}, ""))
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}
