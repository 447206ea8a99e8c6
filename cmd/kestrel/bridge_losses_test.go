package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/cli"
)

// listen starts an MLLP listener that answers each message with the code that handle returns. With none it hangs up.
func listen(t testing.TB, handle func(message string) string) (address string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", anyLoopbackPort)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	converse := func(conn net.Conn) {
		defer func() { _ = conn.Close() }()
		for r := bufio.NewReader(conn); ; {
			frame, err := r.ReadString(0x1c)
			if err != nil {
				return
			}
			message := strings.Trim(strings.TrimPrefix(frame, "\r"), "\x0b\x1c")
			code := handle(message)
			if code == "" {
				return
			}
			if msh(message, 15) != "NE" {
				_, _ = fmt.Fprintf(conn, "\x0bMSH|^~\\&|||||||ACK|1|P|2.5\rMSA|%s|%s\r\x1c\r", code, msh(message, 10))
			}
		}
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go converse(conn)
		}
	}()
	return listener.Addr().String()
}

// A dispensary follows docs/use/hl7.md: it ignores a repeated control id. It files the NTE segment of each message that it accepts.
type dispensary struct {
	mu      sync.Mutex
	refuses func(note string) (code string, refused bool)
	seen    []string
	notes   []string
}

func (d *dispensary) handle(message string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, note, _ := strings.Cut(strings.TrimSpace(message), "\rNTE|") // a control id can end in NTE
	if d.refuses != nil {
		if code, refused := d.refuses(note); refused {
			return code
		}
	}
	if !slices.Contains(d.seen, msh(message, 10)) {
		d.seen = append(d.seen, msh(message, 10))
		d.notes = append(d.notes, note)
	}
	return "AA"
}

func (d *dispensary) refuse(rule func(note string) (string, bool)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refuses = rule
}

func (d *dispensary) filed() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.notes)
}

func (d *dispensary) has(t *testing.T, want ...string) {
	t.Helper()
	if got := d.filed(); !slices.Equal(got, want) {
		t.Fatalf("the listener has %q, want %q", got, want)
	}
}

func TestBridgeNeverTakesPartOfAnOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	b := c.inbound(c.ProfilePath())
	// The bridge reads 4,096 bytes at a time, so one of the padded notes ends a read exactly at the stray bytes.
	notes := []string{"NTE|INR\x1c2.5", "NTE|INR\x1c", "\x1c", "NTE|a\x0bb"}
	for pad := range 4 {
		notes = append(notes, "NTE|"+strings.Repeat("x", 4096-8+pad-len(hl7Message("RDE", "m1", "ann")))+"\x1c")
	}
	for _, note := range notes {
		b.answers(hl7Message("RDE", "m1", "ann", note, "RXR|PO"), "\rMSA|AE|m1|", "framing byte")
	}
	whole := hl7Message("RDE", "m1", "ann")
	withHeader := func(end string) string { return strings.Replace(whole, "|P|2.5", end, 1) }
	for message, why := range map[string]string{
		withHeader("|T|2.5"):                                "--allow-training",
		withHeader("|D^T|2.5"):                              "ERR|||202^",
		withHeader("||2.5"):                                 "MSH-11 must be P",
		withHeader("|P|2.5||part-2"):                        "fragments",
		whole + "DSC|part-2\r":                              "fragments",
		"FHS|^~\\&\rBHS|^~\\&\r" + whole:                    "batches",
		hl7Message("ADT^A40", "m1", "ann", "MRG|bob"):       "MRG-1 has no patient identifier whose assigning authority is NHS",
		hl7Message("ADT^A18", "m1", "ann", "MRG|bob^^^NHS"): "merges",
	} {
		b.answers(message, "\rMSA|AE|", why)
	}
	unterminated := strings.TrimSuffix(whole, "\r")
	b.answers(unterminated, "\rMSA|AE|m1|", "carriage return", "--require-final-cr=false")
	b.answers(unterminated+"\n", "\rMSA|AE|m1|", "carriage return") // the line feed may be a field's
	c.wantMessages(0)

	c.inbound(c.ProfilePath(), "--require-final-cr=false", "--ends-with", "ZEN").answers(unterminated, "\rMSA|AE|m1|", "--ends-with")
	c.inbound(c.ProfilePath(), "--require-final-cr=false").answers(unterminated, "\rMSA|AA|m1|")
	b.answers(hl7Message("OMP^O09^OMP_O09", "m2", "ann"), "\rMSA|AA|m2|")
	// A sender may send its next frame without waiting, and may go on after a refusal.
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", b.address)
	check(t, err)
	defer func() { _ = conn.Close() }()
	_, err = io.WriteString(conn, "\x0b"+hl7Message("RDE", "m3", "ann", "NTE|\x1c", "RXR")+"\x1c\r\n\x0b"+hl7Message("RDE", "m4", "ann")+"\x1c\r")
	check(t, err)
	r := bufio.NewReader(conn)
	for _, want := range []string{"\rMSA|AE|m3|", "\rMSA|AA|m4|"} {
		ack, _ := r.ReadString(0x1c)
		wantAck(t, ack, want)
	}
	c.wantMessages(3)
}

func TestBridgeNeverMakesAListenerDropAnOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	south, err := c.ProfileFor("south")
	check(t, err)
	home, away := c.inbound(c.ProfilePath()), c.inbound(south, "--allow-training")
	accepted := func(b *bridge, message string) { wantAck(t, b.insist(message), "\rMSA|AA|") }
	accepted(home, hl7Message("RDE", "m7", "ann", "NTE|warfarin"))
	accepted(home, hl7Message("RDE", "m7", "bob", "NTE|insulin"))
	accepted(away, hl7Message("RDE", "m7", "ann", "NTE|heparin"))
	accepted(away, strings.Replace(hl7Message("RDE", "m8", "cy", "NTE|do not answer"), "|P|2.5", "|P|2.5|||NE|NE", 1))
	accepted(away, strings.Replace(hl7Message("RDE", "m9", "cy", "NTE|training"), "|P|", "|T|", 1))
	accepted(home, hl7Message("RDE", "m10", "cy", "NTE|morphine"))

	var d dispensary
	to := []string{"--deliver", listen(t, d.handle), "--cursor"}
	c.bridge(south, append(to, filepath.Join(t.TempDir(), "cursor"))...).reaches(hl7.Lag{Next: 6, Delivered: 5, Training: 1})
	d.has(t, "warfarin", "insulin", "heparin", "do not answer", "morphine")
	// A bridge that has lost its disk repeats them under the same ids.
	c.bridge(south, append(to, filepath.Join(t.TempDir(), "cursor"), "--allow-training")...).reaches(hl7.Lag{Next: 6, Delivered: 6})
	d.has(t, "warfarin", "insulin", "heparin", "do not answer", "morphine", "training")
}

func TestBridgeNeverLetsOneMessageBlockTheRest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	in, sent := c.inbound(c.ProfilePath()), 0
	order := func(patient, note string) {
		sent++
		wantAck(t, in.insist(hl7Message("RDE", fmt.Sprint("m", sent), patient, "NTE|"+note)), "\rMSA|AA|")
	}
	var d dispensary
	cursor := filepath.Join(t.TempDir(), "cursor")
	to := []string{"--deliver", listen(t, d.handle), "--cursor", cursor, "--retry-every", "20ms", "--order", "patient"}

	// A listener that fails everything gets it all later, even if the bridge crashes meanwhile.
	d.refuse(func(string) (string, bool) { return "AE", true })
	order("ann", "order")
	order("ann", "cancel")
	out := c.bridge(c.ProfilePath(), to...)
	out.reaches(hl7.Lag{Next: 2, Waiting: 2})
	out.kill()
	check(t, os.Rename(cursor, cursor+".moved"))
	c.run("", "bridge mllp "+strings.Join(to, " ")).exits(cli.ExitFailed, "no cursor says of which log")
	check(t, os.Rename(cursor+".moved", cursor))

	// While one patient's order fails, others' are delivered, and its cancellation is not.
	d.refuse(func(note string) (string, bool) { return "AR", note == "order" })
	order("bob", "insulin")
	out = c.bridge(c.ProfilePath(), append(to, "--metrics", ":0")...)
	var started struct{ Metrics string }
	check(t, out.lines.Decode(&started))
	out.reaches(hl7.Lag{Next: 3, Waiting: 2, Delivered: 1})
	d.has(t, "insulin")
	d.refuse(func(note string) (string, bool) { return "", note == "poison" })
	out.reaches(hl7.Lag{Next: 3, Delivered: 3})
	d.has(t, "insulin", "order", "cancel")

	// A message that it will never take is given up, and holds up only its own patient.
	order("ann", "poison")
	order("ann", "after")
	givenUp := func() bool {
		files, err := os.ReadDir(cursor + ".given-up")
		check(t, err)
		return len(files) > 0
	}
	for ctx := deadline(t); !givenUp(); time.Sleep(20 * time.Millisecond) {
		check(t, ctx.Err())
		order("bob", "more")
	}
	out.reaches(hl7.Lag{Next: uint64(sent), Waiting: 1, GivenUp: 1, Delivered: uint64(sent - 2)})
	wantBridgeMetrics(t, started.Metrics, "kestrel_hl7_given_up 1\n", fmt.Sprintf("kestrel_hl7_delivered_total %d\n", sent-2))

	d.refuse(nil)
	files, err := os.ReadDir(cursor + ".given-up")
	check(t, err)
	check(t, os.Rename(filepath.Join(cursor+".given-up", files[0].Name()), filepath.Join(cursor+".waiting", files[0].Name())))
	out.reaches(hl7.Lag{Next: uint64(sent), Delivered: uint64(sent)})
	if filed := d.filed(); len(filed) != sent || filed[sent-2] != "poison" || filed[sent-1] != "after" {
		t.Errorf("of %d messages, the listener has %q", sent, filed)
	}
}

// wantBridgeMetrics requires some lines, and every metric that the guide and the alert rules name.
func wantBridgeMetrics(t *testing.T, address string, lines ...string) {
	t.Helper()
	request, err := http.NewRequestWithContext(deadline(t), http.MethodGet, "http://"+address+"/metrics", nil)
	check(t, err)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer func() { _ = response.Body.Close() }()
	page, err := io.ReadAll(response.Body)
	check(t, err)
	for _, path := range []string{"../../deploy/hl7-alerts.yml", "../../docs/use/hl7.md"} {
		text, err := os.ReadFile(path)
		check(t, err)
		for _, name := range regexp.MustCompile(`kestrel_hl7_\w+`).FindAllString(string(text), -1) {
			lines = append(lines, "# TYPE "+name+" ")
		}
	}
	for _, line := range lines {
		if !strings.Contains(string(page), line) {
			t.Errorf("the metrics lack %q:\n%s", line, page)
		}
	}
}

func TestBridgeAfterARestore(t *testing.T) {
	d := newDisaster(t, 3, false)
	before := d.inbound(d.ProfilePath())
	wantAck(t, before.insist(hl7Message("RDE", "m1", "ann", "ZKC|0")), "\rZKR|0|1|")
	before.kill()
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.strike("n2")
	d.restore()
	after := d.inbound(d.ProfilePath())
	wantAck(t, after.insist(hl7Message("RDE", "m2", "bob", "ZKC|0")), "\rMSA|AA|", "\rZKR|1|1:2|")
	wantAck(t, after.insist(hl7Message("RDE", "m3", "ann", "ZKC|0")), "\rMSA|AE|", "\rZKW|0|1:1|")
	wantAck(t, after.insist(hl7Message("RDE", "m3", "ann", "ZKC|1")), "\rMSA|AE|", "the log is in era 1")
	wantAck(t, after.insist(hl7Message("RDE", "m3", "ann", "ZKC|1:1")), "\rMSA|AA|")
}

// A message that is older than a change of its order is an orphan, unless it was written long after the restore.
func TestOnARestoredLogABridgeKeepsAnOrphanOutByTheDigests(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.run("before\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.strike("n2")
	d.restore()
	b := d.inbound(d.ProfilePath())
	for patient, c := range map[string]struct {
		day  time.Time
		want string
	}{"ann": {time.Now().AddDate(0, 0, -2), "|AE|"}, "bob": {time.Now().AddDate(0, 0, 2), "|AE|"}, "cy": {time.Now().AddDate(0, 1, 0), "|AA|"}} {
		at := func(hour string) string {
			return strings.Replace(hl7Message("RDE", hour, patient, "ORC|XO|7"), "20270104120000", c.day.Format("20060102")+hour, 1)
		}
		wantAck(t, b.insist(at("1100")), "|AA|")
		d.awaitDigests("SECRET-"+patient, 1)
		wantAck(t, b.insist(at("1200")), "|AA|")
		wantAck(t, b.insist(at("0900")), c.want)
	}
}

func TestBridgeDeliversItsBacklogAfterARestore(t *testing.T) {
	d := newDisaster(t, 3, false)
	var pharmacy dispensary
	to := []string{"--deliver", listen(t, pharmacy.handle), "--cursor", filepath.Join(t.TempDir(), "cursor")}
	order := func(note string) {
		d.run(hl7Message("RDE", note, "ann", "NTE|"+note)+"\n", "append --key ann").exits(cli.ExitDone)
	}
	order("delivered")
	out := d.bridge(d.ProfilePath(), to...)
	out.reaches(hl7.Lag{Next: 1, Delivered: 1})
	out.kill()
	order("backlog")
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.strike("n2")
	d.restore()
	order("new")
	d.bridge(d.ProfilePath(), to...).reaches(hl7.Lag{Next: 3, Delivered: 2})
	pharmacy.has(t, "delivered", "backlog", "new")
}

// Only the trail can show that the log still has the first order, since the cursor's own block is lost.
func TestBridgeGoesBackToALandmarkThatARestoreKept(t *testing.T) {
	d := newDisaster(t, 3, false)
	var pharmacy dispensary
	cursor := filepath.Join(t.TempDir(), "cursor")
	to := []string{"--deliver", listen(t, pharmacy.handle), "--cursor", cursor}
	order := func(note string) {
		d.run(hl7Message("RDE", note, "ann", "NTE|"+note)+"\n", "append --key ann").exits(cli.ExitDone)
	}
	order("kept")
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	order("lost")
	out := d.bridge(d.ProfilePath(), to...)
	out.reaches(hl7.Lag{Next: 2, Delivered: 2})
	out.kill()
	d.strike("n2")
	d.restore()
	order("new")
	d.run("", "bridge mllp "+strings.Join(to, " ")).exits(cli.ExitFailed, "set next_position in the cursor to 1")

	saved, err := os.ReadFile(cursor)
	check(t, err)
	check(t, os.WriteFile(cursor, []byte(strings.Replace(string(saved), `"next_position":2`, `"next_position":1`, 1)), 0o600))
	d.bridge(d.ProfilePath(), to...).reaches(hl7.Lag{Next: 2, Delivered: 1})
	pharmacy.has(t, "kept", "lost", "new")
}
