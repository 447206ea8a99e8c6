package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/links"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

func TestMain(m *testing.M) {
	divert()
	if links.Isolated() {
		main()
	}
	os.Exit(m.Run())
}

// lab runs a command, requires that it leaves no file behind, and returns its exit code and last line.
func lab(ctx context.Context, t *testing.T, onLine func(string), args string) (code int, last map[string]any) {
	t.Helper()
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	var out bytes.Buffer
	root := rootCommand()
	root.SetOut(&out)
	root.SetErr(lineFunc(func(line string) { t.Log(strings.TrimSuffix(line, "\n")); onLine(line) }))
	code = cli.Run(ctx, root, strings.Fields(args))
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
	if lines := bytes.Split(bytes.TrimSpace(out.Bytes()), []byte("\n")); out.Len() > 0 {
		if err := json.Unmarshal(lines[len(lines)-1], &last); err != nil {
			t.Errorf("its last line: %v", err)
		}
	}
	return code, last
}

type lineFunc func(string)

func (f lineFunc) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func TestSwap(t *testing.T) {
	for flag, replaces := range map[string]bool{
		"--payload=random": true, "--dead-leaver": true, "--kill-leader": false, "--pause-other": false, "--slow-other": false,
		"--fail-leader=silence --with-site": false,
	} {
		t.Run(flag, func(t *testing.T) {
			code, last := lab(t.Context(), t, func(string) {}, "swap --rate 200 --duration 2s --clients 2 "+flag)
			if code != cli.ExitDone || last["acked"] != 400.0 || last["unacked"] != 0.0 || last["wrong"] != 0.0 {
				t.Fatalf("exit code %d, with %v", code, last)
			}
			for _, field := range strings.Fields("offered_per_s acked_per_s p50_ms p99_ms max_ms worst_second_p99_ms worst_window_ratio longest_gap_ms") {
				if _, ok := last[field].(float64); !ok {
					t.Errorf("%s is missing", field)
				}
			}
			if elections, _ := last["elections"].(float64); strings.Contains(flag, "-leader") && (elections < 1 || last["floor_back_ms"] == nil) {
				t.Errorf("it counted %v elections, and floor_back_ms is %v", last["elections"], last["floor_back_ms"])
			}
			if _, released := last["released_ms"]; released != replaces {
				t.Errorf("released_ms is %v", last["released_ms"])
			}
		})
	}
}

func TestAnInterruptedSwapFailsAndCleansUp(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	atFirstSecond := func(line string) {
		if strings.HasPrefix(strings.TrimSpace(line), "1 ") {
			interrupt()
		}
	}
	if code, _ := lab(ctx, t, atFirstSecond, "swap --rate 200 --duration 1h --clients 2"); code != cli.ExitFailed {
		t.Errorf("exit code %d", code)
	}
}

func TestSwapRejectsBadFlags(t *testing.T) {
	for _, flags := range []string{"--rate -1", "--duration 0", "--payload x", "--writers 0", "--clients 61", "--control --kill-leader",
		"--link -1", "--replicas 60", "--archive tape", "--stall 1h", "--stall-leader", "--thin-newcomer", "--dead 4", "--link 9 --slow-other",
		"--excuse-reader", "--dip 5", "--link 9 --dip 10", "--fail-leader x", "--with-site",
		"--disk -1", "--disk 100 --link 9", "--fill --rate 0", "--usual --clients 2", "--usual --pause-other", "--checks -1"} {
		if code, _ := lab(t.Context(), t, func(string) {}, "swap "+flags); code != cli.ExitUsage {
			t.Errorf("%s: exit code %d", flags, code)
		}
	}
}

func TestSwapOfAnAgedLog(t *testing.T) {
	slowtest.Mark(t)
	last := swapWith(t, "--aged --aged-charters 600 --aged-writers 5000", "receipt_bytes", "first_append_ms", "released_ms", "switch_with_state_ms", "restart_ms")
	if size, _ := last["receipt_bytes"].(float64); size > 1e6 {
		t.Errorf("a receipt has %v bytes", size)
	}
}
