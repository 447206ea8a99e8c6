package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

// An orderer gives a patient the named order, unless the chart has one. It returns once it knows whether the order is in the log.
type orderer func(patient, name string) (landed bool)

var orderName = regexp.MustCompile(`anticoagulant-\w+`)

// isOpen reports whether a chart has no anticoagulant.
func isOpen(h *client.History) bool {
	for _, e := range h.Entries {
		if orderName.Match(e.Payload) {
			return false
		}
	}
	return true
}

// persist repeats a try until that is done, or the test has run out of time.
func persist(ctx context.Context, try func() (done bool)) {
	for !try() && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

func hl7Prescriber(ctx context.Context, b *bridge, reader *client.Client) orderer {
	return func(patient, name string) (landed bool) {
		persist(ctx, func() bool {
			h, err := reader.Lookup(ctx, "SECRET-"+patient, client.LookupOptions{Fresh: true})
			if err != nil || !isOpen(h) {
				return err == nil
			}
			landed = strings.Contains(b.insist(hl7Message("RDE", name, patient, "NTE|"+name, "ZKC|"+h.AsOf.String())), "\rMSA|AA|")
			return landed
		})
		return landed
	}
}

// A search gets 409 once the chart has an order in another format.
func fhirPrescriber(ctx context.Context, b *bridge) orderer {
	return func(patient, name string) (landed bool) {
		persist(ctx, func() bool {
			found := b.search(patient, "")
			if found.status != http.StatusOK || orderName.MatchString(found.body) {
				return found.status == http.StatusOK || found.status == http.StatusConflict
			}
			persist(ctx, func() bool {
				status := b.order(fhirOrder(patient, name, ""), "If-Match: "+found.etag, "Idempotency-Key: "+name).status
				landed = status == http.StatusOK || status == http.StatusCreated
				return landed || status == http.StatusPreconditionFailed
			})
			return landed
		})
		return landed
	}
}

func goPrescriber(ctx context.Context, t *testing.T, c *client.Client) orderer {
	return func(patient, name string) bool {
		w, err := c.NewWriter(ctx)
		if err != nil {
			t.Error(err)
			return false
		}
		receipt, err := w.Update(ctx, "SECRET-"+patient, 0, func(h *client.History) ([]byte, error) {
			if !isOpen(h) {
				return nil, nil
			}
			return []byte(name), nil
		})
		if err != nil {
			t.Error(err)
		}
		return receipt != nil
	}
}

// In each round, HL7, FHIR and Go prescribers race on both numbers of a patient, beside a link and perhaps its undo. Meanwhile the leader is replaced.
// The log is then replayed: each order must have landed in a chart that had none, and exactly as its sender was told.
func TestRacingBridgesNeverGiveALinkedChartTwoAnticoagulants(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const leastRounds = 24
	c, ctx := startLinkingCluster(t, 1), deadline(t)
	south, err := c.ProfileFor("south")
	check(t, err)
	reader, mllp, web := c.dialAs("west"), c.inbound(c.ProfilePath()), c.fhirBridge(c.ProfilePath())
	prescribers := []orderer{hl7Prescriber(ctx, c.inbound(south), reader), fhirPrescriber(ctx, c.fhirBridge(south)), goPrescriber(ctx, t, reader)}
	change := func(round int, operation, trigger, old, survivor string) {
		persist(ctx, func() bool {
			if round%2 == 0 {
				return web.operate(operation, old, survivor).status == http.StatusOK
			}
			return strings.Contains(mllp.send(hl7Merge(trigger, trigger+old, survivor, old)), "\rMSA|AA|")
		})
	}
	var told sync.Map
	race := func(round int) {
		keys := []string{fmt.Sprint("old", round), fmt.Sprint("new", round)}
		var racers sync.WaitGroup
		prescribe := func(wave int) {
			for i := range 2 * len(prescribers) {
				name := fmt.Sprintf("anticoagulant-%d_%d_%d", round, wave, i)
				racers.Go(func() { told.Store(name, prescribers[i/2](keys[i%2], name)) })
			}
		}
		if round%3 == 0 { // so that some rounds race on a chart that is linked already
			change(round, "link", "A40", keys[0], keys[1])
		}
		prescribe(0)
		change(round, "link", "A40", keys[0], keys[1])
		if round%4 < 2 {
			prescribe(1)
			change(round, "unlink", "A37", keys[0], keys[1])
			prescribe(2)
		}
		racers.Wait()
	}
	race(0)
	replaced := make(chan outcome, 1)
	go func() { replaced <- c.run("", "member replace "+c.status().Leader+"=n4") }()
	rounds := 1
	for ; ctx.Err() == nil && (rounds < leastRounds || len(replaced) == 0); rounds++ {
		race(rounds)
	}
	(<-replaced).exits(cli.ExitDone)
	check(t, ctx.Err())

	partner, holder, links := map[string]string{}, map[string]string{}, 0
	for e, err := range reader.Read(ctx, client.Query{Fresh: true}) {
		check(t, err)
		name := string(orderName.Find(e.Payload))
		if _, isHalf := e.LinkHalf(); isHalf {
			link, err := reader.ReadLink(ctx, e)
			check(t, err)
			partner[link.Old], partner[link.Survivor] = link.Survivor, link.Old
			if link.Undo {
				partner[link.Old], partner[link.Survivor] = "", ""
			} else if e.Key == link.Old {
				links++
			}
		} else if name != "" {
			landed, _ := told.LoadAndDelete(name)
			if rival := holder[e.Key] + holder[partner[e.Key]]; rival != "" || landed != true {
				t.Errorf("%s is at position %d, beside %q, and its sender was told %v", name, e.Position, rival, landed)
			}
			holder[e.Key] = name
		}
	}
	told.Range(func(name, landed any) bool {
		if landed == true {
			err = errors.Join(err, fmt.Errorf("%s was acknowledged, and is not in the log", name))
		}
		return true
	})
	if err != nil || links != rounds || len(holder) < rounds {
		t.Errorf("%d rounds made %d links and %d orders: %v", rounds, links, len(holder), err)
	}
}
