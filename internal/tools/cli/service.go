package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

const serviceMark = "service"

// stopKey finds, in the context that [Main] made, the function that cancels it.
type stopKey struct{}

// Service declares that the running command goes on for good, with no one watching. Call it before the command prints anything.
//
// Its output then never delays or ends its work: see [queue]. SIGHUP stops it in good order if it has a terminal, and is
// otherwise ignored, since what rotates logs sends that to every node at the same hour. A passing fault never gives [ExitUsage].
func Service(cmd *cobra.Command) {
	root := cmd.Root()
	if IsService(cmd) {
		return
	}
	root.Annotations = map[string]string{serviceMark: cmd.Name()}
	root.SetOut(queued(root.OutOrStdout(), JSON(cmd)))
	root.SetErr(queued(root.ErrOrStderr(), JSON(cmd)))
	stop, ownsProcess := cmd.Context().Value(stopKey{}).(context.CancelFunc)
	if !ownsProcess {
		return
	}
	// Unlike signal.Ignore, this is not passed on to a child.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if signal.Ignored(syscall.SIGHUP) { // as under nohup
		return
	}
	hungUp := make(chan os.Signal, 1)
	signal.Notify(hungUp, syscall.SIGHUP)
	if terminal, err := os.Open("/dev/tty"); err == nil {
		_ = terminal.Close()
		go func() {
			<-hungUp
			stop()
		}()
	}
}

// IsService reports whether the command has called [Service].
func IsService(cmd *cobra.Command) bool { return cmd.Root().Annotations[serviceMark] != "" }

// queued leaves alone a writer that is not a file, and so has no reader to wait for.
func queued(to io.Writer, json bool) io.Writer {
	if _, isFile := to.(*os.File); !isFile {
		return to
	}
	return &queue{to: to, json: json}
}

// Flush waits briefly until a service's standard output has been written. It fails if that is stalled, or its last line was lost.
func Flush(cmd *cobra.Command) error { return flush(cmd.OutOrStdout()) }

func flush(w io.Writer) error {
	if q, ok := w.(*queue); ok {
		return q.flush()
	}
	return nil
}

// passingFaults are the system's errors that say nothing against a command or its files. EAGAIN is also that of a lock that is held.
var passingFaults = []error{
	syscall.EIO, syscall.ESTALE, syscall.ETIMEDOUT, syscall.ENOTCONN, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS,
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN,
}

// mayPass reports whether waiting could cure err. The units never restart a service after ExitUsage.
func mayPass(err error) bool {
	return slices.ContainsFunc(passingFaults, func(fault error) bool { return errors.Is(err, fault) })
}
