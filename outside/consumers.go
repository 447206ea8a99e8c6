package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const consumerName = "pharmacy"

// A consumption is what a consumer's webhook was given, in order of arrival, and what a reader found in the log.
type consumption struct {
	Arrived, Due []delivery
	Failures     int // of instances: kills and pauses
}

type delivery struct {
	Position int64
	Key      string
	Digest   uint64 // of the fields that a webhook is given
	ID       string
	At       int64
}

func deliveryOf(e *entry) delivery {
	given := entry{Origin: e.Origin, System: e.System, Key: e.Key, Payload: e.Payload}
	return delivery{Position: e.Position, Key: e.Key, Digest: given.digest()}
}

// isConsumerRecord goes by docs/use/consumers.md. Such entries and the notes of keys are the only ones that the harness has not sent.
func (e *entry) isConsumerRecord(hospital int) bool {
	return bytes.HasPrefix(e.Payload, []byte("kestrel-consumer/1 {")) &&
		e.Origin == hospitalName(hospital) && e.Key == "kestrel-consumer "+e.Origin+" "+consumerName
}

func (d *driver) startConsumer() {
	if d.Scenario.Consumers == 0 || siteOf(d.Scenario.ConsumerAt) != d.Site {
		return
	}
	d.reading.Add(1)
	d.running.Go(func() {
		defer d.reading.Add(-1)
		<-d.started
		d.consume()
	})
}

// consume runs the instances and their webhook, until that has had the whole log or has plainly waited too long.
func (d *driver) consume() {
	had := map[int64]bool{}
	webhook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var posted struct {
			entry
			ID string
		}
		if json.NewDecoder(request.Body).Decode(&posted) != nil { // its sender was killed
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		arrival := deliveryOf(&posted.entry)
		arrival.ID, arrival.At = posted.ID, now()
		d.keep(func(r *report) { r.Consumed.Arrived, had[arrival.Position] = append(r.Consumed.Arrived, arrival), true })
	}))
	for n := range d.Scenario.Consumers {
		d.running.Go(func() { d.keepInstance(n, webhook.URL) })
	}
	for d.end.Load() > maxPositions && sleepUntil(d.ctx, now()+50e6) {
	}
	ctx, cancel := context.WithTimeout(d.ctx, patience+margin)
	defer cancel()
	due := d.readDue()
	d.keep(func(r *report) { r.Consumed.Due = due })
	for len(due) > 0 && sleepUntil(ctx, now()+50e6) {
		d.keep(func(*report) {
			for len(due) > 0 && had[due[0].Position] {
				due = due[1:]
			}
		})
	}
}

// readDue reads the whole log but the consumer's records. For a scoped consumer it keeps what the rule of docs/use/scoped.md owes it.
func (d *driver) readDue() (due []delivery) {
	end, hospital, own := d.end.Load(), d.Scenario.ConsumerAt, map[string]bool{}
	w := d.visitWhole(hospitals-1, "", end, func(e *entry) {
		own[e.Key] = own[e.Key] || e.Origin == hospitalName(hospital)
		if !e.isConsumerRecord(hospital) && !d.Scenario.isKeyNote(e) && (own[e.Key] || !d.Scenario.scoped(hospital)) {
			due = append(due, deliveryOf(e))
		}
	})
	if w.First > 0 || w.Reached < end {
		d.breach(63, "the log could not be read, to compare it with the deliveries: %+v", w)
	}
	return due
}

// keepInstance kills an instance, or pauses it for longer than its lease, every few seconds while the load lasts.
// The first instance stays dead after that, so the others must take over its shards.
func (d *driver) keepInstance(n int, webhook string) {
	random, log := d.Scenario.stream(fmt.Sprint("consumer ", n)), appendTo(filepath.Join(d.Dir, "logs", fmt.Sprintf("consumer-%d.log", n+1)))
	for sleepUntil(d.ctx, now()+100e6) && (n > 0 || d.loading()) {
		cmd := exec.Command(d.Binary, "consume", consumerName, "--webhook", webhook, "--profile", d.profilePath(d.Scenario.ConsumerAt))
		cmd.Stdout, cmd.Stderr = log, log
		exited := spawn(cmd, nil, nil)
		lasts := func(seconds float64) bool {
			select {
			case <-time.After(time.Duration(ns(seconds))):
				return true
			case <-exited:
				d.note("a consumer", fmt.Errorf("it ended by itself, with %v", cmd.ProcessState))
			case <-d.ctx.Done():
			}
			return false
		}
		for lasts(4 + 12*random.float()) {
			if n > 0 && !d.loading() {
				continue
			}
			if d.keep(func(r *report) { r.Consumed.Failures++ }); random.below(2) == 0 || !d.loading() {
				break
			}
			_ = cmd.Process.Signal(syscall.SIGSTOP)
			lasts(3 + 4*random.float())
			_ = cmd.Process.Signal(syscall.SIGCONT)
		}
		_ = cmd.Process.Kill()
		<-exited
	}
}

// judgeConsumer sees the deliveries as the guide's receiver does, which ignores an id that it has had.
func (j *judgement) judgeConsumer() {
	first, positions, latest := map[int64]delivery{}, map[string]int64{}, map[string]int64{}
	for _, a := range j.Consumed.Arrived {
		if p, known := positions[a.ID]; known && p != a.Position {
			j.breach(64, "the id %q was given to positions %d and %d", a.ID, p, a.Position)
		}
		positions[a.ID] = a.Position
		if earlier, repeat := first[a.Position]; repeat {
			if j.tried[64]++; earlier.ID != a.ID || earlier.Digest != a.Digest {
				j.breach(64, "position %d came as %q, and again as %q or with other bytes", a.Position, earlier.ID, a.ID)
			}
			continue
		}
		if a.Position < latest[a.Key] {
			j.breach(63, "position %d of %s first came after %d", a.Position, a.Key, latest[a.Key])
		}
		if j.Records[a.Position] || a.Position >= int64(len(j.Log)) {
			j.breach(63, "position %d was delivered, and is a consumer's record or beyond the log", a.Position)
		}
		first[a.Position], latest[a.Key] = a, a.Position
	}
	j.tried[63], j.tried[65] = len(j.Consumed.Due), j.Consumed.Failures
	for _, due := range j.Consumed.Due {
		a := first[due.Position]
		if a.Digest != due.Digest {
			j.breach(63, "position %d was not delivered, or not as the log has it", due.Position)
		}
		if since, until := j.acknowledgedFrom(due.Position), cmp.Or(a.At, j.Ended); since < until && j.due(since, until) > patience {
			j.breach(65, "position %d was in the log at %.1f s, and not delivered before %.1f s", due.Position, seconds(since), seconds(until))
		}
	}
}
