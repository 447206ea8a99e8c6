package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// numbered returns a line in the given format for each number from first up to end.
func numbered(format string, first, end int) string {
	var text strings.Builder
	for i := first; i < end; i++ {
		fmt.Fprintf(&text, format+"\n", i)
	}
	return text.String()
}

func TestAppendReadAndVerify(t *testing.T) {
	t.Parallel()
	c, receipts := startCluster(t, 3, 0), t.TempDir()
	c.run("", "read --fresh").exits(0).prints("")
	c.run("a\nbb\r\nccc", "append --writer w --json --receipts "+receipts).exits(0).prints(`{"position":0,"writer":"w","sequence":1,"link":"627f08dc32ee72f5"}
{"position":1,"writer":"w","sequence":2,"link":"bfa4eec2cb61a206"}
{"position":2,"writer":"w","sequence":3,"link":"9b4835910606a594"}
`)
	largest := strings.Repeat(strings.Repeat("x", ledger.MaxPayloadBytes)+"\n", 6)
	c.run(largest, "append").exits(0).prints(numbered("%d", 3, 9))

	c.run("", "read --fresh --raw").exits(0).prints("a\nbb\nccc\n" + largest)
	c.run("", "read --fresh --raw --from 1 --limit 2 --node n3").exits(0).prints("bb\nccc\n")
	c.run("", "read --fresh --raw --last 7").exits(0).prints("ccc\n" + largest)
	c.run("", "read --from 99").exits(0).prints("")
	var first struct{ Time time.Time }
	c.run("", "read --limit 1 --json").exits(0).decode(&first)
	made := first.Time.Format(time.RFC3339Nano)
	c.run("", "read --limit 1 --json --since "+made).exits(0).
		prints(`{"position":0,"time":"` + made + `","origin":"hospital-01","system":"dev","writer":"w","sequence":1,"payload":"YQ=="}` + "\n")
	c.run("", "read --limit 1 --raw --since 1h").exits(0).prints("a\n")
	c.run("", "read --limit 1 --raw --since 30d").exits(0).prints("a\n")
	c.run("", "read --since "+first.Time.Add(time.Hour).Format(time.RFC3339)).exits(0).prints("")
	c.run("", "read --since yesterday").exits(cli.ExitUsage, "neither a time")

	path := filepath.Join(receipts, "1.json")
	verify := func() outcome { return kestrel(t, "", "verify", "--json", "--genesis", c.GenesisPath(), path) }
	verify().exits(0).prints(`{"overridden":false,"position":1,"valid":true}` + "\n")
	good, err := os.ReadFile(path)
	check(t, err)
	for _, bad := range [][]byte{bytes.Replace(good, []byte(`"position":1`), []byte(`"position":2`), 1), good[:len(good)/2], nil} {
		check(t, os.WriteFile(path, bad, 0o600))
		if out := verify().exits(cli.ExitFailed).stdout; !strings.Contains(out, `"valid":false`) {
			t.Errorf("a bad receipt gave %s", out)
		}
	}
}

func TestBadInputGetsAClearErrorAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.run("a\n\nnever\n", "append --writer w").exits(cli.ExitUsage, "line 2 is empty").prints("0\n")
	oversized := strings.Repeat("x", ledger.MaxPayloadBytes+1)
	c.run("b\n"+oversized+"\nnever\n", "append --writer w --first-seq 2").exits(cli.ExitUsage, "line 2 is too large").prints("1\n")
	c.run(oversized, "append").exits(cli.ExitUsage, "line 1 is too large").prints("")
	c.run("a\nnot b\n", "append --writer w").exits(cli.ExitUsage, "entry 2", "other bytes").prints("0\n")
	c.run("d\n", "append --writer w --first-seq 4").exits(cli.ExitLater, "gap").prints("")
	c.run("a\n", "append --writer w --first-seq 0").exits(cli.ExitUsage, "start at 1")
	c.run("a\n", "append --first-seq 2").exits(cli.ExitUsage, "--writer")
	c.run("a\n", "append --node n9").exits(cli.ExitUsage, "n9")
	c.run("", "member replace n1").exits(cli.ExitUsage, "OLD=NEW")
	c.run("", "member replace n1=n2").exits(cli.ExitUsage, "already")
	c.run("", "member cancel n9").exits(cli.ExitUsage, "n9")
	kestrel(t, "", "status", "--profile", filepath.Join(t.TempDir(), "none.toml")).exits(cli.ExitUsage, "none.toml")

	hospital, err := c.ProfileFor("north")
	check(t, err)
	kestrel(t, "", "member", "replace", "n1=n2", "--profile", hospital).exits(cli.ExitFailed, "operator")

	c.run("c\n", "append --writer w --first-seq 3").exits(0).prints("2\n")
	c.run("", "read --fresh --raw").exits(0).prints("a\nb\nc\n")
}

func TestNoLineLandsWithoutTheLineBeforeIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	var admitted, ordered struct{ Link string }
	c.run("admit\n", "append --writer ward@0 --json").exits(0).decode(&admitted)
	c.run("order morphine\n", "append --writer ward@0 --first-seq 2 --json --link "+admitted.Link).exits(0).decode(&ordered)

	// A system that was restored from a backup sends new lines under old numbers.
	c.run("admit\norder warfarin\ndispense the last order\n", "append --writer ward@0").exits(cli.ExitUsage, "entry 2").prints("0\n")
	c.run("order warfarin\ndispense the last order\n", "append --writer ward@0 --first-seq 2").exits(cli.ExitUsage, "entry 2").prints("")
	c.run("dispense the last order\n", "append --writer ward@0 --first-seq 3 --link "+admitted.Link).exits(cli.ExitUsage, "earlier entries").prints("")

	c.run("x\n", "append --writer ward@0 --link "+ordered.Link).exits(cli.ExitUsage, "--first-seq")
	c.run("x\n", "append --writer ward@0 --first-seq 3 --link 17").exits(cli.ExitUsage, "not a link")
	c.run("dispense the morphine\n", "append --writer ward@0 --first-seq 3 --link "+ordered.Link).exits(0).prints("2\n")
	c.run("", "read --fresh --raw").exits(0).prints("admit\norder morphine\ndispense the morphine\n")
}

func TestRacingOrdersHaveOneWinner(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, 3, 1), t.TempDir()
	c.run("aspirin\n", "append --key patient-8").exits(0).prints("0\n")
	c.run("warfarin\n", "append --key patient-7 --unchanged-since 0").exits(0).prints("1\n")
	for _, node := range []string{"n1", "n2", "n4"} { // a resend gets the same answer, whoever signs it
		c.run("heparin\nnever sent\n", "append --key patient-7 --unchanged-since 0 --writer w --json --receipts "+dir+" --node "+node).
			exits(cli.ExitCondition, "position 1").prints(`{"refused":"conflict","conflict_position":1,"writer":"w","sequence":1,"link":"9bc2aad2f51b4678"}` + "\n")
	}
	kestrel(t, "", "verify", "--json", "--genesis", c.GenesisPath(), filepath.Join(dir, "refused-w-1.json")).
		exits(0).prints(`{"conflict_position":1,"refused":"conflict","valid":true}` + "\n")
	c.run("x\n", "append --key patient-7 --unchanged-since 99").exits(cli.ExitCondition, "beyond the end")
	c.run("x\n", "append --key patient-7 --unchanged-since soon").exits(cli.ExitUsage, "not a mark")
	c.run("x\n", "append --unchanged-since 0").exits(cli.ExitUsage, "needs --key")
	c.run("stop warfarin\n", "append --key patient-7 --unchanged-since 2").exits(0).prints("2\n")
	c.run("", "read --fresh --raw").exits(0).prints("aspirin\nwarfarin\nstop warfarin\n")
}

func TestAResendFromFarBackIsComparedWithTheLog(t *testing.T) {
	t.Parallel()
	const all = client.MaxInFlight + 200
	c := startCluster(t, 3, 1)
	c.run(numbered("order %d", 0, all), "append --writer w --node n1").exits(0).prints(numbered("%d", 0, all))
	c.run(numbered("order %d", 0, all), "append --writer w --node n2").exits(0).prints(numbered("%d", 0, all))
	// A hospital has restored its database, and gives an old number to a new order.
	c.run("a new order\n", "append --writer w --first-seq 101").exits(cli.ExitUsage, "a different entry", "position 100").prints("")
	// A spare has to be woken, and has seen none of this.
	c.run(numbered("order %d", all-5, all+5), fmt.Sprint("append --node n4 --writer w --first-seq ", all-4)).
		exits(0).prints(numbered("%d", all-5, all+5))
	c.run("", "read --fresh --raw").exits(0).prints(numbered("order %d", 0, all+5))
}

// converse starts a command that goes on running, and returns its input, its output and its exit code.
func (c cluster) converse(line string) (io.WriteCloser, *bufio.Scanner, <-chan int) {
	stdin, input := io.Pipe()
	output, stdout := io.Pipe()
	root, code, ctx := rootCommand(), make(chan int, 1), deadline(c.t)
	root.SetIn(stdin)
	root.SetOut(stdout)
	go func() {
		code <- cli.Run(ctx, root, append(strings.Fields(line), "--profile", c.ProfilePath(), "--timeout", "1m"))
		_, _ = stdout.Close(), stdin.Close()
	}()
	return input, bufio.NewScanner(output), code
}

func wantLine(t *testing.T, output *bufio.Scanner, want string) {
	t.Helper()
	if !output.Scan() || output.Text() != want {
		t.Fatalf("printed %q, want %q", output.Text(), want)
	}
}

func TestRunningCommandsOutliveEveryOriginalNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	profile, err := os.ReadFile(c.ProfilePath())
	check(t, err)
	input, positions, appended := c.converse("append")
	_, entries, read := c.converse("read --follow --raw --limit 4")
	exchange := func(position int) {
		_, err := fmt.Fprintln(input, "order", position)
		check(t, err)
		wantLine(t, positions, fmt.Sprint(position))
		wantLine(t, entries, fmt.Sprint("order ", position))
	}
	exchange(0)
	for i, name := range []string{"n1", "n2", "n3"} {
		heir, err := c.Add(deadline(t))
		check(t, err)
		var times struct {
			Switched float64 `json:"switched_ms"`
			Released float64 `json:"released_ms"`
		}
		if c.run("", "member replace --json "+name+"="+heir.Name).decode(&times); times.Switched <= 0 || times.Released < times.Switched {
			t.Errorf("the times are %+v", times)
		}
		old, err := c.Node(name)
		check(t, err)
		check(t, c.Kill(name))
		check(t, os.RemoveAll(old.DataDir))
		exchange(i + 1)
	}
	check(t, input.Close())
	if a, r := <-appended, <-read; a != 0 || r != 0 {
		t.Errorf("append exited with %d, and read with %d", a, r)
	}
	check(t, os.WriteFile(c.ProfilePath(), profile, 0o600))
	c.run("", "read --fresh --raw").exits(0).prints(numbered("order %d", 0, 4))
}

func TestFilteredRead(t *testing.T) {
	t.Parallel()
	c, proofs := startCluster(t, 3, 0), t.TempDir()
	for _, hospital := range []string{"north", "south"} {
		path, err := c.ProfileFor(hospital)
		check(t, err)
		profile, err := client.LoadProfile(path)
		check(t, err)
		conn, err := client.Dial(deadline(t), profile, client.Options{})
		check(t, err)
		writer, err := conn.NewWriter(deadline(t))
		check(t, err)
		for i, key := range []string{"ann", "bob", "", "ann"} {
			check(t, writer.Send(deadline(t), key, fmt.Append(nil, hospital, i), func(*ledger.Receipt, error) {}))
		}
		check(t, errors.Join(writer.Flush(deadline(t)), conn.Close()))
	}
	c.run("", "read --fresh --raw --hospital south").exits(0).prints("south0\nsouth1\nsouth2\nsouth3\n")
	c.run("", "read --fresh --raw --key ann --from 1").exits(0).prints("north3\nsouth0\nsouth3\n")
	c.run("", "read --fresh --raw --key bob --follow --limit 2").exits(0).prints("north1\nsouth1\n")
	c.run("", "read --fresh --raw --key eve").exits(0).prints("")
	c.run("", "read --fresh --raw --key ann --hospital south --receipts "+proofs).exits(0).prints("south0\nsouth3\n")
	kestrel(t, "", "verify", "--json", "--genesis", c.GenesisPath(), filepath.Join(proofs, "7.json")).exits(0).prints(`{"overridden":false,"position":7,"valid":true}` + "\n")
}
