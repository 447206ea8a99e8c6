package main

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// clockVariable names the file in which a program from with-clock finds how many seconds its clock is out.
const clockVariable = "OUTSIDE_CLOCK"

func (c *cluster) clockFile(m *member) string { return c.path("keys", m.name, "clock") }

// setClock moves the clock of a member's whole process, and so of its TLS too. It lasts across restarts.
func (c *cluster) setClock(m *member, seconds int64) {
	file, err := os.OpenFile(c.clockFile(m), os.O_WRONLY, 0)
	if err != nil {
		must(fmt.Errorf("a wrong clock needs KESTREL to name a program from with-clock: %w", err))
	}
	defer file.Close()
	get(file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(seconds)), 0))
}

func readPEM(path string) []byte {
	block, _ := pem.Decode(get(os.ReadFile(path)))
	return block.Bytes
}

// shorten has the root key sign a certificate again, to end at a given time, and delivers it.
func (c *cluster) shorten(name string, end time.Time) {
	path := c.path("consortium", "issued", name, "certificate.pem")
	key, root := get(x509.ParsePKCS8PrivateKey(readPEM(c.path("consortium", "root-key.pem")))), get(x509.ParseCertificate(readPEM(c.path("consortium", "root.pem"))))
	old := get(x509.ParseCertificate(readPEM(path)))
	old.NotAfter, old.ExtraExtensions = end, old.Extensions
	signed := get(x509.CreateCertificate(rand.Reader, old, root, old.PublicKey, key))
	must(os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600))
	c.deliver(name)
}

// shortenAll gives members, and perhaps every system, certificates that end together. Open connections keep their old ones.
func (c *cluster) shortenAll(who []*member, e event) {
	c.expiry = time.Now().Add(time.Duration(ns(e.For))).Truncate(time.Second)
	for _, m := range who {
		c.shorten(m.name, c.expiry)
	}
	for h := range hospitals * truth(e.Is == "systems") {
		c.shorten(systemName(h), c.expiry)
	}
}

// awaitExpiry waits for the end of the shortened certificates. The members that are named were not renewed, and count as down until they are.
func (c *cluster) awaitExpiry(who []*member) {
	if time.Now().After(c.expiry) {
		must(fmt.Errorf("the certificates ended before the events that had to come first"))
	}
	time.Sleep(time.Until(c.expiry))
	c.locked(func() {
		c.Faults = append(c.Faults, &span{now(), never})
		for _, m := range who {
			c.down(m)
		}
	})
	c.logf("  the certificates have ended")
}

// expireClients lets the certificates of a reader that follows and of an operator end. Neither may then be served, until it is renewed.
func (c *cluster) expireClients() {
	reader, operator := fmt.Sprint("lapsed-", monotonic()), fmt.Sprint("lapsed-operator-", monotonic())
	c.makeProfile(reader, hospitals-1, "writer,reader")
	c.makeProfile(operator, hospitals-1, "operator,reader")
	end := time.Now().Add(8 * time.Second).Truncate(time.Second)
	c.shorten(reader, end)
	c.shorten(operator, end)
	if !c.insist(59, reader, "read", "--fresh", "--limit", "1") || !c.insist(59, operator, "actions", "--json") {
		return
	}
	ctx, cancel := context.WithDeadline(context.Background(), end.Add(6*time.Second))
	defer cancel()
	followed := make(chan string, 1)
	go func() {
		code, output, complaint := c.command(ctx, reader, "", "read", "--follow", "--json")
		c.logf("  its read ended with %d: %.300s", code, complaint)
		followed <- output
	}()
	time.Sleep(time.Until(end) + 2*time.Second)
	// An entry that is appended from now on must not reach the reader.
	later := c.lastLength(c.operator)
	var nodes []*member
	c.locked(func() {
		nodes = slices.DeleteFunc(c.named([]string{"all"}), func(m *member) bool { return m.process == nil || !m.voter && !m.replica })
	})
	refused := func(profile, input string, args ...string) {
		code, output, complaint := c.command(context.Background(), profile, input, append(args, "--timeout", "1s")...)
		if c.logf("  %s: exit %d: %.200s", args[0], code, complaint); code == 0 || output != "" {
			c.locked(func() { c.breach(40, "kestrel %v was served with an expired certificate", args) })
		}
	}
	for _, m := range nodes {
		refused(reader, "", "read", "--fresh", "--limit", "1", "--raw", "--node", m.name)
	}
	refused(reader, "an order\n", "append") // if it lands, the log has an entry that no writer sent
	refused(operator, "", "revoke", c.path("consortium", "issued", reader, "certificate.pem"))
	first, last := positionsIn(<-followed)
	if c.logf("  it read from %d to %d, and the log had %d entries after its end", first, last, later); last < 0 {
		must(fmt.Errorf("the reader got nothing before its certificate ended"))
	} else if later >= 0 && last >= later {
		c.locked(func() { c.breach(40, "an expired certificate was given position %d", last) })
	}
	for name, rights := range map[string]string{reader: "writer,reader", operator: "operator,reader"} {
		c.enrol(name, hospitals-1, rights)
		c.deliver(name)
		c.insist(60, name, "read", "--fresh", "--limit", "1")
	}
}

// positionsIn returns the first and last positions of `kestrel read --json`, or -1.
func positionsIn(output string) (first, last int64) {
	first, last = -1, -1
	var line struct{ Position int64 }
	for in := json.NewDecoder(strings.NewReader(output)); in.Decode(&line) == nil; last = line.Position {
		if first < 0 {
			first = line.Position
		}
	}
	return first, last
}
