package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/hl7"
)

// The guide's sender and listener pass on orders in several character sets, and one that is larger than python-hl7 takes by default.
func TestBridgeWithTheGuidesExamples(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3"
	if exec.CommandContext(deadline(t), python, "-c", "import hl7.mllp").Run() != nil {
		t.Skip("needs python3-hl7")
	}
	c := startCluster(t, 1, 0)
	_, bridgePort, err := net.SplitHostPort(c.inbound(c.ProfilePath()).address)
	check(t, err)
	orders := []struct{ charset, facility, note, shown string }{
		{"8859/1", "H\xd4PITAL", "", "|HÔPITAL|"},
		{"", "CAF\xc9", "", `|CAF\xc9|`},
		{"BIG-5", "\xc2\xe5\xb0|", "", "|醫院|"},
		{"UNICODE UTF-8", "KØGE", strings.Repeat("x", 100_000), "|KØGE|"},
	}
	for _, o := range orders {
		sender := exec.CommandContext(deadline(t), python, "../../examples/hl7/send.py", bridgePort)
		lines := strings.NewReplacer("|NORTH|", "|"+o.facility+"|", "|2.5\r", "|2.5||||||"+o.charset+"\n", "\r", "\n")
		sender.Stdin = strings.NewReader(lines.Replace(hl7Message("RDE^O11", "m1", "ann", "NTE|"+o.note)))
		ack, err := sender.CombinedOutput()
		check(t, err)
		wantAck(t, string(ack), "\nMSA|AA|m1|appended")
	}

	// The listener takes any free port, and the bridge must be told which.
	listener := exec.CommandContext(deadline(t), python, "../../examples/hl7/listen.py", "0")
	listener.Env, listener.Stderr = append(os.Environ(), "PYTHONIOENCODING=utf-8"), os.Stderr
	pipe, err := listener.StdoutPipe()
	check(t, err)
	check(t, listener.Start())
	defer func() { _, _ = listener.Process.Kill(), listener.Wait() }()
	var address string
	_, err = fmt.Fscanf(pipe, "Listening at %s\n", &address)
	check(t, err)
	printed := make(chan []byte, 1)
	go func() {
		text, _ := io.ReadAll(pipe)
		printed <- text
	}()
	c.bridge(c.ProfilePath(), "--deliver", address, "--cursor", filepath.Join(t.TempDir(), "cursor")).reaches(hl7.Lag{Next: 4, Delivered: 4})
	check(t, listener.Process.Kill())
	text := string(<-printed)
	for _, o := range orders {
		if strings.Count(text, o.shown) != 1 {
			t.Errorf("the listener has not printed %s once:\n%.2000s", o.shown, text)
		}
	}
}
