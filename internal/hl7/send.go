package hl7

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
)

// sendQueued delivers the queue, and does not leave the cursor's file behind entries that were passed over.
// They may be discarded, and a cursor among them would stop the next bridge.
func (d *delivery) sendQueued(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.sendGroups(ctx) })
	group.Go(func() error { return every(ctx, passEvery, func(context.Context) error { return d.savePassed() }) })
	err := group.Wait()
	if unsaved := d.savePassed(); unsaved != nil {
		d.Logger.Warn("the cursor was not saved over the last entries that were passed over", "error", unsaved)
	}
	return err
}

// sendGroups delivers the queue in groups, and moves the cursor over the entries that are not wanted.
func (d *delivery) sendGroups(ctx context.Context) error {
	for ctx.Err() == nil {
		readTo := *d.readTo.Load() // before the queue is looked at, or a message could slip in below it
		queued := d.takeQueued()
		for group := range slices.Chunk(queued, d.groupSize()) {
			err := d.sendGroup(ctx, group)
			if err != nil {
				return err
			}
		}
		if len(queued) > 0 {
			continue
		}
		err := d.passOver(readTo)
		if err != nil {
			return err
		}
		select {
		case <-d.read:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// takeQueued empties the queue, so that the reader is not woken for each message. It waits for no more.
func (d *delivery) takeQueued() []outgoing {
	queued := make([]outgoing, len(d.queue))
	for i := range queued {
		queued[i] = <-d.queue
	}
	return queued
}

// groupSize is one for one connection, so that a crash repeats at most one message.
func (d *delivery) groupSize() int {
	if len(d.listeners) == 1 || d.tooManyWait() {
		return 1
	}
	return cap(d.queue)
}

func (d *delivery) tooManyWait() bool { return d.undelivered.retrying.Load() >= maxWaiting }

// sendGroup moves the cursor past a group once each of its messages is accepted or waiting.
func (d *delivery) sendGroup(ctx context.Context, group []outgoing) error {
	err := d.passOver(group[0].before)
	if err != nil {
		return err
	}
	if err := d.awaitTurn(ctx); err != nil {
		return err
	}
	err = d.deliverAndSave(ctx, group)
	if err != nil || !d.tooManyWait() {
		return err
	}
	select {
	case <-d.retried:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// awaitTurn keeps the log's order: it returns once every earlier message is delivered, or a person has moved it away.
func (d *delivery) awaitTurn(ctx context.Context) error {
	if d.ByPatient || d.noneUndelivered() {
		return nil
	}
	d.Logger.Error("delivery waits for messages that the listener has not taken: mend the listener, or settle them and move them out of these folders. "+
		"With --order patient, only their own patients would wait", "waiting", d.undelivered.waitingDir, "given_up", d.undelivered.givenUpDir)
	for !d.noneUndelivered() {
		select {
		case <-d.rescanned:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// noneUndelivered takes the lock, since a scan changes the two counts one after the other.
func (d *delivery) noneUndelivered() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.undelivered.waiting.Load()+d.undelivered.givenUp.Load() == 0
}

// deliverAndSave lets no retry begin until the cursor is saved, or a crash would repeat that message too.
func (d *delivery) deliverAndSave(ctx context.Context, group []outgoing) error {
	d.newWaits.Store(true)
	d.mu.Lock()
	d.newWaits.Store(false)
	defer d.mu.Unlock()
	if err := d.deliverByPatient(ctx, group); err != nil {
		return err
	}
	last := group[len(group)-1]
	d.cursorMu.Lock()
	defer d.cursorMu.Unlock()
	d.cursor.Next = last.position + 1
	d.cursor.Last = last.after
	return d.saveCursor()
}

// passOver moves the cursor over entries that are not wanted. Reading those again does no harm, so it seldom writes the file.
func (d *delivery) passOver(to client.Landmark) error {
	d.cursorMu.Lock()
	defer d.cursorMu.Unlock()
	if to.Next <= d.cursor.Next {
		return nil
	}
	d.cursor.Next = to.Next
	d.cursor.Last = to
	if time.Since(d.savedAt) > passEvery {
		return d.saveCursor()
	}
	d.unsaved = true
	d.next.Store(uint64(to.Next))
	return nil
}

// savePassed writes the file if passOver has left it behind.
func (d *delivery) savePassed() error {
	d.cursorMu.Lock()
	defer d.cursorMu.Unlock()
	if !d.unsaved {
		return nil
	}
	return d.saveCursor()
}

// saveCursor syncs the cursor, so that a power loss repeats no more than a crash does.
func (d *delivery) saveCursor() error {
	_, err := d.cursorFile.WriteAt(d.cursor.encode(), 0)
	if err != nil {
		return err
	}
	if err := d.cursorFile.Sync(); err != nil {
		return err
	}
	d.trail.add(d.cursor.Last)
	d.savedAt = time.Now()
	d.unsaved = false
	d.next.Store(uint64(d.cursor.Next))
	return nil
}

// deliverByPatient gives all of one patient's messages to one connection, in order. A link in the group makes its two patients one.
func (d *delivery) deliverByPatient(ctx context.Context, group []outgoing) error {
	if len(group) == 1 { // which needs no goroutine
		return d.deliver(ctx, &d.listeners[0], group[0])
	}
	names := make([][]string, len(group))
	for i, m := range group {
		names[i] = patientsOf(m.name)
	}
	firsts := firstsOfOverlapping(names)
	patients := byPatient(len(group), func(i int) int { return firsts[i] })
	idle := make(chan *listenerConn, len(d.listeners))
	for i := range d.listeners {
		idle <- &d.listeners[i]
	}
	senders, ctx := errgroup.WithContext(ctx)
	for _, indexes := range patients {
		listener := <-idle
		senders.Go(func() error {
			defer func() { idle <- listener }()
			for _, i := range indexes {
				err := d.deliver(ctx, listener, group[i])
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return senders.Wait()
}

// deliver returns nil once a new message is accepted or waiting. It waits for as long as the listener takes no connection.
func (d *delivery) deliver(ctx context.Context, listener *listenerConn, m outgoing) error {
	held, err := d.holdBehindEarlier(m)
	if held {
		return err
	}
	m.text = d.withTrueMark(m.name, m.text)
	tries := 0
	again := func(err error) bool {
		if errors.Is(err, errNoConnection) {
			return true
		}
		tries++
		return tries < maxTries && !errors.Is(err, os.ErrDeadlineExceeded) // silence has held up the rest for long enough
	}
	err = d.retry(ctx, "the listener has not taken a message", again, func(ctx context.Context) error { return listener.send(ctx, m.text) })
	switch {
	case err == nil:
		d.delivered.Add(1)
		d.undelivered.unshown.remove(m.name) // the cursor may have been put back
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	d.Logger.Warn("a message waits, and will be tried again",
		"position", uint64(m.position), "error", err, "folder", d.undelivered.waitingDir)
	d.groupMu.Lock()
	defer d.groupMu.Unlock()
	d.failures[m.name] = failure{delivered: d.delivered.Load(), silent: errors.Is(err, os.ErrDeadlineExceeded)}
	return d.undelivered.add(m.name, m.text)
}

// holdBehindEarlier makes a message wait if one of its patient's does, so that a cancellation does not overtake its order.
func (d *delivery) holdBehindEarlier(m outgoing) (held bool, _ error) {
	d.groupMu.Lock()
	defer d.groupMu.Unlock()
	if !hasPatientIn(d.undelivered.patients, m.name) {
		return false, nil
	}
	return true, d.undelivered.add(m.name, m.text)
}
