package hl7

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
)

func TestNoMarkCoversAMessageThatWasMovedAway(t *testing.T) {
	for moved, want := range map[bool]string{true: "H3 H2-1 H4-1 H5", false: "H3 H1 H2 H4 H5"} {
		synctest.Test(t, func(t *testing.T) {
			var marks []string
			refused := "warfarin"
			listener := listenerConn{dial: func(context.Context) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go func() {
					for r := bufio.NewReader(theirs); awaitFrame(r) == nil; {
						text, _ := readFrame(r, nil)
						m, status := split(string(text)), "AE"
						if !strings.Contains(string(text), refused) {
							status, marks = "AA", append(marks, piece(m.segments("ZKR")[0], "|", 2))
						}
						_ = writeFrame(theirs, m.ack(answer{status: status}))
					}
				}()
				return ours, nil
			}}
			x, cursor := new(fakeIndex), filepath.Join(t.TempDir(), "cursor")
			run := func(orders ...string) {
				d := &delivery{
					Outbound:  Outbound{ByPatient: true, Annotate: true, Logger: slog.New(slog.DiscardHandler)},
					listeners: []listenerConn{listener}, failures: map[string]failure{},
				}
				defer d.listeners[0].hangUp()
				check(t, d.undelivered.open(cursor))
				check(t, d.retryWaiting(t.Context()))
				for _, order := range orders {
					e := x.add("south", anOrder+"NTE|"+order)
					e.Key = piece(order, " ", 0)
					text, _ := d.choose(e)
					check(t, d.deliverByPatient(t.Context(), []outgoing{{name: fileName(e), text: text}}))
				}
			}
			run("ann warfarin", "ann paracetamol", "bob insulin")
			if moved {
				files, _ := filepath.Glob(cursor + ".waiting/*")
				check(t, os.Remove(files[0]))
			}
			refused = "nothing"
			run("ann aspirin", "bob heparin")
			if got := strings.Join(marks, " "); got != want {
				t.Errorf("moved: %v; the marks are %s, want %s", moved, got, want)
			}
		})
	}
}
