package cli

import (
	"encoding/json"
	"fmt"
	"sync"

	"github.com/spf13/cobra"
)

const jsonFlag = "json"

// JSON reports whether the output is for a script.
func JSON(cmd *cobra.Command) bool {
	on, _ := cmd.Flags().GetBool(jsonFlag)
	return on
}

// Print writes one result to standard output: value as a line of JSON under
// --json, and otherwise the formatted text and a newline.
func Print(cmd *cobra.Command, value any, format string, args ...any) error {
	if JSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), fmt.Sprintf(format, args...))
	return err
}

var progressing sync.Mutex

// Progress writes a line for people to standard error. Any goroutine may call it.
func Progress(cmd *cobra.Command, format string, args ...any) {
	progressing.Lock()
	defer progressing.Unlock()
	cmd.PrintErrln(fmt.Sprintf(format, args...))
}
