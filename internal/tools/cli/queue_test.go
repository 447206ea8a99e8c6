package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

// A reader takes nothing until it is resumed, and refuses lines while it has an error.
type reader struct {
	resumed chan struct{}
	err     error
	got     bytes.Buffer
}

func (r *reader) Write(p []byte) (int, error) {
	<-r.resumed
	if r.err != nil {
		return 0, r.err
	}
	return r.got.Write(p)
}

func TestAStalledReaderCostsLinesAndNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &reader{resumed: make(chan struct{})}
		q := &queue{to: r}
		long := strings.Repeat("x", 1023) + "\n"
		began := time.Now()
		for range maxQueuedBytes/len(long) + 7 {
			fmt.Fprint(q, long)
		}
		if took := time.Since(began); took != writeTimeout {
			t.Errorf("the lines took %v", took)
		}
		if err := q.flush(); !errors.Is(err, errStalled) {
			t.Errorf("a flush gave %v", err)
		}
		close(r.resumed)
		synctest.Wait()
		fmt.Fprintln(q, "last")
		want := strings.Repeat(long, maxQueuedBytes/len(long)) + "7 lines were dropped here, since nothing was reading them\nlast\n"
		if err := q.flush(); err != nil || r.got.String() != want {
			t.Errorf("got %v, and %q", err, strings.ReplaceAll(r.got.String(), long, ""))
		}
	})
}

func TestLinesThatAreRefusedAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &reader{resumed: make(chan struct{}), err: syscall.EPIPE}
		q := &queue{to: r, json: true}
		fmt.Fprintln(q, "{}")
		fmt.Fprintln(q, "{}")
		close(r.resumed)
		if err := q.flush(); !errors.Is(err, syscall.EPIPE) {
			t.Errorf("a flush gave %v", err)
		}
		r.err = nil
		fmt.Fprintln(q, "{}")
		if err := q.flush(); err != nil || r.got.String() != "{\"dropped_lines\":2}\n{}\n" {
			t.Errorf("got %v, and %q", err, &r.got)
		}
	})
}

func TestAServiceThatMeetsAPassingFaultIsStartedAgain(t *testing.T) {
	for fault, want := range map[error]int{syscall.EIO: ExitFailed, syscall.EMFILE: ExitFailed, syscall.ENOENT: ExitUsage} {
		root := Root("kestrel", "", &cobra.Command{Use: "run", RunE: func(cmd *cobra.Command, _ []string) error {
			Service(cmd)
			return Exit(ExitUsage, &fs.PathError{Op: "read", Path: "profile.toml", Err: fault})
		}})
		root.SetErr(io.Discard)
		if code := Run(t.Context(), root, []string{"run"}); code != want {
			t.Errorf("%v gives the code %d", fault, code)
		}
	}
}
