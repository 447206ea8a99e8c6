package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// operate does the runbook's procedures that wait for a command. It is called without the lock.
func (c *cluster) operate(e event) {
	var who []*member
	c.locked(func() { who = c.named(e.Who); c.Done[e.Do] += max(1, len(who)) })
	c.logf("%s %s", e.Do, strings.Join(namesOf(who), " "))
	switch e.Do {
	case "anchor":
		until := now() + ns(e.For)
		args := []string{"consortium", "anchor", "--dir", c.path("consortium")}
		c.locked(func() {
			for _, m := range who { // the runbook asks for one address, and only if all have moved
				args = append(args, "--addresses", m.host.address(clientPort))
			}
		})
		c.timed.Go(func() {
			for c.insist(59, "", args...) && now() < until {
				time.Sleep(300 * time.Millisecond)
			}
		})
	case "revoke":
		c.locked(func() { c.Faults = append(c.Faults, &span{now(), never}) })
		for _, m := range who {
			_ = c.insist(59, "operator-2", "revoke", m.name) && c.insist(59, "operator-3", "revoke", m.name)
		}
	case "revoke_client":
		c.revokeClient()
	case "renew":
		for _, m := range who {
			c.locked(func() {
				c.admit(m)
				if c.deliver(m.name); e.Is == "late" {
					c.up(m)
				}
			})
		}
		for h := range hospitals {
			c.enrol(systemName(h), h, "writer,reader")
			c.deliver(systemName(h))
		}
	case "shorten":
		c.shortenAll(who, e)
	case "expiry":
		c.awaitExpiry(who)
	case "expire_clients":
		c.expireClients()
	case "outlines_off":
		_ = c.insist(401, "operator-2", "outlines", "off") && c.insist(401, "operator-3", "outlines", "off")
	case "actions":
		c.checkActions()
	}
}

// insist repeats a command until it succeeds. If it never does, that breaks the promise.
func (c *cluster) insist(promise int, profile string, args ...string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	last := ""
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		code, _, complaint := c.command(ctx, profile, "", args...)
		if code == 0 {
			return true
		} else if ctx.Err() == nil && complaint != last {
			last = complaint
			c.logf("  %s: exit %d: %.300s", strings.Join(args[:2], " "), code, complaint)
		}
	}
	c.locked(func() {
		c.breach(promise, "kestrel %s did not work in %v: %.300s", strings.Join(args[:2], " "), time.Duration(patience), last)
	})
	return false
}

// revokeClient revokes a reader that is following the log. Its read must end, and no node may serve it afresh.
func (c *cluster) revokeClient() {
	name := fmt.Sprint("stolen-", monotonic())
	c.makeProfile(name, hospitals-1, "writer,reader")
	if !c.insist(59, name, "read", "--fresh", "--limit", "1") {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ended := make(chan int, 1)
	go func() {
		code, _, _ := c.command(ctx, name, "", "read", "--follow", "--raw")
		ended <- code
	}()
	time.Sleep(time.Second)
	if !c.insist(59, "operator", "revoke", c.path("consortium", "issued", name, "certificate.pem")) {
		return
	}
	select {
	case code := <-ended:
		c.logf("  its read ended with %d", code)
	case <-time.After(patience):
		c.locked(func() { c.breach(40, "a revoked key's read went on for %v", time.Duration(patience)) })
	}
	var nodes []*member
	c.locked(func() {
		nodes = slices.DeleteFunc(c.named([]string{"all"}), func(m *member) bool { return m.process == nil || !m.voter && !m.replica })
	})
	for _, m := range nodes {
		if code, output, _ := c.command(ctx, name, "", "read", "--fresh", "--limit", "1", "--raw", "--timeout", "2s", "--node", m.name); code == 0 || output != "" {
			c.locked(func() { c.breach(40, "%s served a fresh read to a revoked key", m.name) })
		}
	}
}

// checkActions requires each change of members that has finished to be listed.
func (c *cluster) checkActions() {
	output, ok := c.expect(62, 0, patience, "operator", "", "actions")
	c.locked(func() {
		for _, ch := range c.Changes {
			for _, word := range strings.Fields(ch.What) {
				if ok && ch.Finished && strings.Contains(word, "=") && !strings.Contains(output, word) {
					c.breach(62, "kestrel actions lacks %q", ch.What)
				}
			}
		}
	})
}

// move starts members again at other addresses: new ones, or with "swapped" each other's.
func (c *cluster) move(members []*member, e event) {
	c.kill(members, true)
	var hosts []*host
	for i := range members {
		if e.Is == "swapped" {
			hosts = append(hosts, members[(i+1)%len(members)].host)
		} else {
			hosts, c.vacant = append(hosts, c.vacant[0]), c.vacant[1:]
		}
	}
	for i, m := range members {
		path := c.path("keys", m.name, "node.toml")
		config := string(get(os.ReadFile(path)))
		for _, port := range []int{peerPort, clientPort} {
			config = strings.Replace(config, `advertise = "`+m.host.address(port), `advertise = "`+hosts[i].address(port), 1)
		}
		must(os.WriteFile(path, []byte(config), 0o600))
		m.host = hosts[i]
		c.net.place(m.host, siteOf(m.hospital))
		if e.Disk == "empty" {
			c.erase(c.path("data", m.name))
		}
	}
	c.announce()
	c.lasting(e, func() {
		for _, m := range members {
			c.start(m)
		}
	})
}
