package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/cli"
)

// hl7Message returns a message in which each part that is about the patient says SECRET.
func hl7Message(kind, id, patient string, more ...string) string {
	return strings.Join(append([]string{
		`MSH|^~\&|CPOE|NORTH|PHARMACY|SOUTH|20270104120000||` + kind + "|" + id + "|P|2.5",
		"PID|1||SECRET-77^^^NORTH^MR~SECRET-" + patient + "^^^NHS&2.16.840&ISO^NH||SECRET^ANN",
		"RXE||SECRET warfarin",
	}, more...), "\r") + "\r"
}

// A bridge is a process that ends with its test, which fails if the process has printed anything about a patient.
type bridge struct {
	t       *testing.T
	address string
	lines   *json.Decoder
	kill    func()
}

func (c cluster) bridge(profile string, args ...string) *bridge {
	c.t.Helper()
	return c.bridgeOf("mllp", profile, args...)
}

func (c cluster) bridgeOf(protocol, profile string, args ...string) *bridge {
	c.t.Helper()
	cmd := exec.CommandContext(deadline(c.t), program(c.t), append([]string{"bridge", protocol, "--json", "--profile", profile, "--timeout", "1m"}, args...)...)
	var log strings.Builder
	cmd.Env, cmd.Stderr = append(os.Environ(), asProgram+"=1"), &log
	out, err := cmd.StdoutPipe()
	check(c.t, err)
	check(c.t, cmd.Start())
	b := &bridge{t: c.t, lines: json.NewDecoder(out), kill: sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })}
	c.t.Cleanup(func() {
		if b.kill(); c.t.Failed() || strings.Contains(log.String(), "SECRET") {
			c.t.Errorf("the log of the bridge %v:\n%s", args, &log)
		}
	})
	return b
}

func (c cluster) inbound(profile string, args ...string) *bridge {
	c.t.Helper()
	if !slices.Contains(args, "--listen") {
		args = append(args, "--listen", ":0")
	}
	b := c.bridge(profile, append(args, "--authority", "NHS")...)
	var started struct{ Listen string }
	check(c.t, b.lines.Decode(&started))
	if b.address = started.Listen; !strings.HasPrefix(b.address, "127.0.0.1:") {
		c.t.Fatalf("the bridge listens at %s", b.address)
	}
	return b
}

// exchange sends bytes on a new connection, and returns the answer or else the error.
func (b *bridge) exchange(raw string) string {
	conn, err := new(net.Dialer).DialContext(b.t.Context(), "tcp", b.address)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = conn.Close() }()
	_, _ = io.WriteString(conn, raw)
	ack, err := bufio.NewReader(conn).ReadString(0x1c)
	if err != nil {
		return err.Error()
	}
	return ack
}

func (b *bridge) send(message string) string { return b.exchange("\x0b" + message + "\x1c\r") }

func (b *bridge) answers(message string, words ...string) {
	b.t.Helper()
	wantAck(b.t, b.send(message), words...)
}

func wantAck(t *testing.T, ack string, words ...string) {
	t.Helper()
	for _, word := range words {
		if !strings.Contains(ack, word) || strings.Contains(ack, "SECRET") {
			t.Fatalf("the answer is %q; want %q, and nothing about the patient", ack, word)
		}
	}
}

// insist sends a message until the answer is not AR, as an integration engine does.
func (b *bridge) insist(message string) string {
	for {
		if ack := b.send(message); !strings.Contains(ack, "\rMSA|AR|") {
			return ack
		}
	}
}

func (c cluster) wantMessages(n int) {
	c.t.Helper()
	if got := strings.Count(c.run("", "read --fresh --json").exits(cli.ExitDone).stdout, "\n"); got != n {
		c.t.Fatalf("the log has %d entries, want %d", got, n)
	}
}

func TestBridgeAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	b := c.inbound(c.ProfilePath())
	first := hl7Message("RDE^O11", "m1", "ann", "ZKC|0")
	b.answers(first, "|PHARMACY|SOUTH|CPOE|NORTH|", "\rMSA|AA|m1|", "\rZKR|0|1|")
	b.answers(strings.Replace(first, "120000", "120500", 1), "\rMSA|AA|m1|already", "\rZKR|0|1|")
	b.answers(hl7Message("RDE^O11", "m1", "ann", "NTE|other"), "\rMSA|AE|m1|", "ERR|||205^")
	b.answers(hl7Message("RDE^O11", "m2", "ann", "ZKC|0"), "\rMSA|AE|m2|", "position 0", "ERR|||206^", "\rZKW|0|1|")
	b.answers(hl7Message("RDS^O13", "m2", "ann", "ZKC|1"), "\rMSA|AA|m2|", "\rZKR|1|2|")
	b.answers(strings.Replace(first, "CPOE", "WARD", 1), "\rMSA|AE|m1|", "\rZKW|0|") // another sender's m1
	for message, why := range map[string]string{
		"SECRET":                                        "must begin with an MSH",
		hl7Message("ADT^A01", "m3", "ann"):              "MSH-9",
		hl7Message("ORM^O01", "", "ann"):                "MSH-10",
		hl7Message("ORM", "m3", "ann", "ZKC|SECRET"):    "ZKC-1",
		hl7Message("ORM", "m3", "ann", "PID|||b^^^NHS"): "more than one patient",
		strings.ReplaceAll(first, "NHS", "SSA"):         "assigning authority is NHS",
		first + first:                                   "second MSH",
		first + strings.Repeat("x", 1<<20):              "at most 1048576 bytes",
	} {
		b.answers(message, "\rMSA|AE|", why)
	}
	wantAck(t, b.exchange("POST / HTTP/1.1\r\n\r\n\x0b"+hl7Message("ORM", "m4", "bob")+"\x1c\r"), "\rMSA|AE||", "0x0B")
	c.wantMessages(2)
	if found := c.run("", "lookup SECRET-ann --fresh").exits(cli.ExitDone).stdout; strings.Count(found, "warfarin") != 2 {
		t.Errorf("the patient's key has:\n%s", found)
	}
	c.run("", "bridge mllp --deliver 192.0.2.1:2575 --cursor c --type rde").exits(cli.ExitUsage, "would match nothing")
	c.run("", "bridge mllp --listen 0.0.0.0:0 --authority NHS").exits(cli.ExitUsage, "not a loopback address")
	c.run("", "bridge mllp --deliver 192.0.2.1:2575 --cursor c").exits(cli.ExitUsage, "not a loopback address")

	impatient, late := c.inbound(c.ProfilePath(), "--timeout", "10s"), hl7Message("ORM^O01", "m5", "bob")
	check(t, c.Stop("n2"))
	check(t, c.Stop("n3"))
	impatient.answers(late, "\rMSA|AR|m5|send the same message again")
	check(t, c.Start(deadline(t), "n2"))
	check(t, c.Start(deadline(t), "n3"))
	wantAck(t, impatient.insist(late), "\rMSA|AA|m5|", "\rZKR|2|")
	c.wantMessages(3)

	// A resend and a condition both look back beyond the window.
	short := c.inbound(c.ProfilePath(), "--resend-window", "2")
	short.answers(hl7Message("ORM", "m6", "cy"), "\rZKR|3|")
	short.answers(late, "already", "\rZKR|2|")
	short.answers(hl7Message("ORM", "m7", "ann", "ZKC|0"), "\rZKW|0|")
	short.answers(hl7Message("ORM", "m8", "cy"), "\rZKR|4|")
	short.answers(hl7Message("ORM", "m8", "cy"), "already")
	short.answers(late, "already", "\rZKR|2|")
	short.answers(hl7Message("ORM^O01", "m5", "bob", "NTE|its control id is free again"), "|appended", "\rZKR|5|")

	beyond := hl7Message("RDE^O11", "m9", "ann", "ZKC|9")
	short.answers(beyond, "\rMSA|AE|m9|", "beyond the end")
	c.run("a\nb\nc\n", "append").exits(0)
	wantAck(t, impatient.insist(beyond), "\rMSA|AE|m9|", "beyond the end")
	wantAck(t, impatient.insist(hl7Message("RDE^O11", "m9", "ann", "ZKC|2")), "\rMSA|AA|m9|", "\rZKR|10|")
}

// Each message goes to two bridges at once, which have different certificates, while a node is replaced.
// Then a bridge is killed with messages in flight, and a third bridge gets every message again.
func TestBridgeAppliesOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	var bridges []*bridge
	for _, system := range []string{"engine-a", "engine-b", "engine-c"} {
		profile, err := c.SystemProfileFor(c.hospital(), system)
		check(t, err)
		bridges = append(bridges, c.inbound(profile))
	}
	const atOnce = 8
	var messages, places []string
	round := func(second func(message string) string) {
		var senders sync.WaitGroup
		var acks [atOnce][2]string
		for i := range atOnce {
			message := hl7Message("RDE^O11", "m"+strconv.Itoa(len(messages)), strconv.Itoa(i/2))
			messages = append(messages, message)
			senders.Go(func() { acks[i][0] = bridges[0].insist(message) })
			senders.Go(func() { acks[i][1] = second(message) })
		}
		senders.Wait()
		for _, pair := range acks {
			wantAck(t, pair[0], "\rMSA|AA|", "\rZKR|")
			_, place, _ := strings.Cut(pair[0], "\rZKR|")
			places = append(places, "\rZKR|"+place)
			wantAck(t, pair[1], "\rMSA|AA|", places[len(places)-1])
		}
	}
	round(bridges[1].insist)
	replaced := make(chan outcome, 1)
	go func() { replaced <- c.run("", "member replace n1=n4") }()
	for len(replaced) == 0 {
		round(bridges[1].insist)
	}
	(<-replaced).exits(cli.ExitDone)
	check(t, c.Kill("n1"))
	round(func(message string) string {
		bridges[1].send(message)
		bridges[1].kill()
		return bridges[2].insist(message)
	})
	for i, message := range messages[:atOnce] {
		wantAck(t, bridges[2].insist(message), "already appended", places[i])
	}
	c.wantMessages(len(messages))
}

func (c cluster) hospital() string {
	profile, err := client.LoadProfile(c.ProfilePath())
	check(c.t, err)
	operator, err := client.Dial(deadline(c.t), profile, client.Options{})
	check(c.t, err)
	defer func() { _ = operator.Close() }()
	return operator.Hospital()
}

// A pharmacy is an MLLP listener that the test works by hand.
type pharmacy struct {
	t        *testing.T
	listener *net.TCPListener
	conn     net.Conn
	reader   *bufio.Reader
}

func (p *pharmacy) accept() {
	p.t.Helper()
	conn, err := p.listener.Accept()
	check(p.t, err)
	p.t.Cleanup(func() { _ = conn.Close() })
	check(p.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	p.conn, p.reader = conn, bufio.NewReader(conn)
}

// gets requires a message, under a control id of the bridge's. It answers with the given
// fields of MSA, if any, in which the sender's control id stands for that one.
func (p *pharmacy) gets(want, answer string) {
	p.t.Helper()
	got, err := p.reader.ReadString(0x1c)
	got = strings.Trim(strings.TrimPrefix(got, "\r"), "\x0b\x1c")
	senders, bridges := "|"+msh(want, 10)+"|", "|"+msh(got, 10)+"|"
	if err != nil || got != strings.Replace(want, senders, bridges, 1) {
		p.t.Fatalf("the listener got %q, %v; want %q", got, err, want)
	}
	if answer != "" {
		_, err = fmt.Fprintf(p.conn, "\x0bMSH|^~\\&|||||||ACK|1|P|2.5\rMSA|%sSECRET\r\x1c\r", strings.Replace(answer+"|", senders, bridges, 1))
		check(p.t, err)
	}
}

// msh returns a field of a message's header.
func msh(message string, field int) string {
	header, _, _ := strings.Cut(message, "\r")
	if fields := strings.Split(header, "|"); field <= len(fields) {
		return fields[field-1]
	}
	return ""
}

func (b *bridge) reaches(want hl7.Lag) {
	b.t.Helper()
	for lag := (hl7.Lag{}); lag != want; {
		if err := b.lines.Decode(&lag); err != nil {
			b.t.Fatalf("the lag is %+v, want %+v: %v", lag, want, err)
		}
	}
}

func TestBridgeDelivers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	south, err := c.ProfileFor("south")
	check(t, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer func() { _ = listener.Close() }()
	check(t, listener.SetDeadline(time.Now().Add(2*time.Minute)))
	p, cursor := &pharmacy{t: t, listener: listener}, filepath.Join(t.TempDir(), "cursor")
	to := []string{"--deliver", listener.Addr().String(), "--cursor", cursor, "--type", "RDE,RDS^O13"}

	in := c.inbound(c.ProfilePath())
	messages := []string{hl7Message("RDE^O11", "m0", "ann"), hl7Message("ORM^O01", "m1", "ann"), hl7Message("RDS^O13", "m2", "bob"), hl7Message("RDE", "m3", "ann")}
	for _, message := range messages {
		wantAck(t, in.insist(message), "\rMSA|AA|")
	}
	out := c.bridge(south, to...)
	for _, answer := range []string{"AE|m0", "AA|m9", "AA|m0"} {
		p.accept()
		p.gets(messages[0], answer)
	}
	p.gets(messages[2], "")
	out.reaches(hl7.Lag{Next: 2, Entries: 2, Delivered: 1})
	out.kill()

	out = c.bridge(south, to...)
	p.accept()
	p.gets(messages[2], "CA|m2")
	p.accept()
	p.gets(messages[3], "AA|m3")
	c.run("", "member replace n1=n4").exits(cli.ExitDone)
	check(t, c.Kill("n1"))
	c.run("SECRET, and not HL7\n", "append").exits(cli.ExitDone)
	fromSouth, last := hl7Message("RDE", "m5", "bob"), hl7Message("RDE", "m6", "bob", "ZKR|forged")
	wantAck(t, c.inbound(south).insist(fromSouth), "\rZKR|5|6|south")
	p.gets(fromSouth, "AA|m5")
	wantAck(t, in.insist(last), "\rZKR|6|")
	p.gets(last, "AA|m6")
	out.reaches(hl7.Lag{Next: 7, Delivered: 4, NotHL7: 1})
	out.kill()

	home := c.hospital()
	c.bridge(south, "--deliver", listener.Addr().String(), "--cursor", cursor+"2", "--hospital", home, "--key", "SECRET-bob", "--annotate", "--reconnect")
	p.accept()
	p.gets(messages[2]+"ZKR|2||"+home+"|m2\r", "AA|m2")
	p.accept()
	p.gets(hl7Message("RDE", "m6", "bob", "ZKR|6||"+home+"|m6"), "AA|m6")

	check(t, os.WriteFile(cursor, []byte(`{"log": "another", "next_position": 1}`), 0o600))
	c.run("", "bridge mllp "+strings.Join(to, " ")).exits(cli.ExitFailed, "of another log")
}

// python-hl7 is both the sender and the listener, over TLS with certificates on both sides.
func TestBridgeWithPythonHL7(t *testing.T) {
	t.Parallel()
	const python = "/usr/bin/python3"
	if exec.CommandContext(deadline(t), python, "-c", "import hl7.mllp").Run() != nil {
		t.Skip("needs python3-hl7")
	}
	dir := t.TempDir()
	certificate, key := filepath.Join(dir, "certificate.pem"), filepath.Join(dir, "key.pem")
	if out, err := exec.CommandContext(deadline(t), "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
		"-subj", "/CN=engine", "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key).CombinedOutput(); err != nil {
		t.Skipf("needs openssl: %v %s", err, out)
	}
	c := startCluster(t, 3, 0)
	secure := []string{"--tls-cert", certificate, "--tls-key", key, "--tls-ca", certificate}
	plain, guarded := c.inbound(c.ProfilePath()), c.inbound(c.ProfilePath(), append(secure, "--listen", "127.0.0.1:0")...)
	cmd := exec.CommandContext(deadline(t), python, "testdata/hl7_peer.py", plain.address, guarded.address, certificate, key)
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	var listener string
	_, err = fmt.Fscanln(out, &listener)
	check(t, err)
	delivering := c.bridge(c.ProfilePath(), append(secure, "--deliver", listener, "--cursor", filepath.Join(dir, "cursor"))...)
	check(t, cmd.Wait())
	delivering.reaches(hl7.Lag{Next: 2, Delivered: 2})
}

// npm's node-hl7-client sends at one hospital, and node-hl7-server listens at another, while two acceptors are replaced.
func TestBridgeWithNodeHL7(t *testing.T) {
	t.Parallel()
	if exec.CommandContext(deadline(t), "node", "-e", `require("node-hl7-client"); require("node-hl7-server")`).Run() != nil {
		t.Skip("needs node, with node-hl7-client and node-hl7-server in NODE_PATH")
	}
	c := startCluster(t, 3, 2)
	south, err := c.ProfileFor("south")
	check(t, err)
	_, bridgePort, err := net.SplitHostPort(c.inbound(c.ProfilePath(), "--require-final-cr=false").address) // the library strips it
	check(t, err)
	cmd := exec.CommandContext(deadline(t), "node", "testdata/hl7_peer.cjs", bridgePort)
	cmd.Stderr = os.Stderr
	orders, err := cmd.StdinPipe()
	check(t, err)
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	lines := bufio.NewScanner(out)
	says := func(want ...string) { // in any order
		t.Helper()
		for len(want) > 0 {
			lines.Scan()
			i := slices.Index(want, lines.Text())
			if i < 0 {
				t.Fatalf("the peer says %q; want %q", lines.Text(), want)
			}
			want = slices.Delete(want, i, i+1)
		}
	}
	lines.Scan()
	var listenerPort int
	_, err = fmt.Sscanf(lines.Text(), "listening %d", &listenerPort)
	check(t, err)
	c.bridge(south, "--deliver", fmt.Sprint("127.0.0.1:", listenerPort), "--reconnect", "--cursor", filepath.Join(t.TempDir(), "cursor"))

	fmt.Fprintln(orders, "warfarin")
	says("answered AA warfarin", "delivered warfarin")
	c.run("", "member replace n1=n4 n2=n5").exits(cli.ExitDone)
	check(t, c.Kill("n1"))
	check(t, c.Kill("n2"))
	fmt.Fprintln(orders, "warfarin")
	says("answered AA warfarin")
	fmt.Fprintln(orders, "heparin")
	says("answered AA heparin", "delivered heparin")
	c.wantMessages(2)
}

func TestBridgeRefusesTheConsortiumsRootAsItsAuthority(t *testing.T) {
	t.Parallel()
	dir := filepath.Dir(startCluster(t, 1, 0).ProfilePath())
	for _, root := range []string{"root.pem", "p256-root.pem"} {
		f := bridgeSecurity{certificate: filepath.Join(dir, "certificate.pem"), key: filepath.Join(dir, "key.pem"), ca: filepath.Join(dir, root)}
		if _, err := f.tlsConfig(); !strings.Contains(fmt.Sprint(err), "an authority of your own") {
			t.Errorf("with %s as --tls-ca, the error is %v", root, err)
		}
	}
}
