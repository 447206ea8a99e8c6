//go:build unix

package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

func TestAnEmptyFlagDoesNotPassForOneThatWasLeftOut(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		"append --writer", "append --key", "append --link", "read --key", "read --hospital", "read --evidence", "bridge mllp --key", "bridge mllp --type",
		"consortium recover --archive", "consortium recover --proof", "consortium recover --revoke",
	} {
		args := strings.Fields(line)
		kestrel(t, "warfarin\n", append(args, "")...).exits(cli.ExitUsage, args[len(args)-1]+" is empty")
	}
}

func TestAppendIsNotKilledByAClosedOutputOrALostTerminal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	for _, closesOutput := range []bool{true, false} {
		var stderr strings.Builder
		run := exec.CommandContext(deadline(t), os.Args[0], "append", "--profile", c.ProfilePath(), "--timeout", "1m")
		run.Env, run.Stderr = append(os.Environ(), asProgram+"=1"), &stderr
		input, err := run.StdinPipe()
		check(t, err)
		output, err := run.StdoutPipe()
		check(t, err)
		check(t, run.Start())
		_, err = io.WriteString(input, "first\n")
		check(t, err)
		_, err = bufio.NewReader(output).ReadString('\n')
		check(t, err)
		if closesOutput {
			check(t, output.Close())
			_, err = io.WriteString(input, "second\n")
		} else {
			err = run.Process.Signal(syscall.SIGHUP)
		}
		check(t, err)
		check(t, input.Close())
		if err := run.Wait(); !run.ProcessState.Exited() || closesOutput && !strings.Contains(stderr.String(), "To go on safely") {
			t.Errorf("it ended with %v, and said %q", err, &stderr)
		}
	}
}
