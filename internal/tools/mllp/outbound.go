package mllp

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	minBackoff, maxBackoff = 50 * time.Millisecond, 5 * time.Second
	// saveEvery is how often the cursor is saved while entries are only passed over.
	saveEvery = time.Second
	lagEvery  = 2 * time.Second
)

// Outbound delivers the log's HL7 messages to one listener. It reads and verifies
// every entry and applies the filters itself, so no node can leave a message out.
type Outbound struct {
	Client      *client.Client
	Dial        func(context.Context) (net.Conn, error) // connects to the listener
	CursorFile  string
	From        ledger.Position // where to start if there is no cursor file yet
	Origin, Key string          // if set, only one hospital's messages, or one patient's
	Types       []string        // if set, only these, each as "RDE" or "RDE^O11"
	Annotate    bool            // end each message with a ZKR segment
	Reconnect   bool            // use a new connection for each message
	OnLag       func(Lag)       // is called every two seconds, while the log can be reached
	Logger      *slog.Logger
}

// Lag says how far the listener is behind the log.
type Lag struct {
	Next      uint64 `json:"next_position"` // the first entry that is neither acknowledged nor passed over
	Entries   uint64 `json:"lag_entries"`   // from there to the end of the log
	Delivered uint64 `json:"delivered"`     // since the bridge started
	NotHL7    uint64 `json:"not_hl7"`       // entries since then that were passed over because they are not HL7 messages
}

type delivery struct {
	Outbound
	cursor                  cursor
	savedAt                 time.Time
	conn                    net.Conn
	reader                  *bufio.Reader
	next, delivered, notHL7 atomic.Uint64
}

// Run delivers messages until ctx ends or the log cannot be read on. It sends a message only once the one
// before is acknowledged and the cursor synced, so a crash repeats at most one. It never skips a message that is refused.
func (out Outbound) Run(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	d := &delivery{Outbound: out}
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer stop()
	defer d.hangUp()
	err := d.retry(running, "cannot reach the log", client.Retryable, d.open)
	if err == nil {
		reporter.Go(func() { d.reportLag(running) })
		err = d.retry(running, "cannot read the log", client.Retryable, d.follow)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (d *delivery) retry(ctx context.Context, what string, retryable func(error) bool, try func(context.Context) error) error {
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := try(ctx)
		if err == nil || ctx.Err() != nil || !retryable(err) {
			return err
		}
		d.Logger.Warn(what, "position", d.next.Load(), "error", err)
		select {
		case <-time.After(backoff):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d *delivery) open(ctx context.Context) error {
	head, err := d.Client.Head(ctx)
	if err != nil {
		return err
	}
	end, err := d.Client.End(ctx, true)
	if err != nil {
		return err
	}
	first := cursor{Log: d.Client.Genesis().ID().String(), Era: head.Proposals[0].Round.Generation.Era(), Next: d.From}
	if d.cursor, err = loadCursor(d.CursorFile, first, end); err != nil {
		return err
	}
	d.next.Store(uint64(d.cursor.Next))
	return d.cursor.save(d.CursorFile)
}

func (d *delivery) follow(ctx context.Context) error {
	for e, err := range d.Client.Read(ctx, client.Query{From: d.cursor.Next, Follow: true}) {
		if err != nil {
			return err
		}
		m, wanted := d.choose(&e)
		if wanted {
			send := func(ctx context.Context) error { return d.send(ctx, m, &e) }
			if err := d.retry(ctx, "the listener has not taken a message", func(error) bool { return true }, send); err != nil {
				return err
			}
			d.delivered.Add(1)
		}
		d.cursor.Next = e.Position + 1
		if wanted || time.Since(d.savedAt) > saveEvery {
			if err := d.cursor.save(d.CursorFile); err != nil {
				return err
			}
			d.savedAt = time.Now()
		}
		d.next.Store(uint64(d.cursor.Next))
	}
	return ctx.Err()
}

func (d *delivery) choose(e *client.Entry) (_ message, wanted bool) {
	if d.Origin != "" && e.Origin != d.Origin || d.Key != "" && e.Key != d.Key {
		return nil, false
	}
	m, err := parse(e.Payload)
	if err != nil || m.header(mshControlID) == "" {
		d.notHL7.Add(1)
		return nil, false
	}
	return m, len(d.Types) == 0 || slices.Contains(d.Types, m.code()) || slices.Contains(d.Types, m.code()+"^"+m.trigger())
}

// send returns nil once the listener has accepted the message.
func (d *delivery) send(ctx context.Context, m message, e *client.Entry) (err error) {
	if d.conn == nil {
		dialling, cancel := context.WithTimeout(ctx, frameTimeout)
		defer cancel()
		conn, err := d.Dial(dialling)
		if err != nil {
			return err
		}
		d.conn, d.reader = conn, bufio.NewReader(conn)
	}
	var status string
	defer func() {
		if err != nil || status == "CA" || d.Reconnect { // an AA may follow a CA
			d.hangUp() // so that a late answer is not taken for the next one
		}
	}()
	conn := d.conn
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	text := string(e.Payload)
	if d.Annotate {
		forged := func(segment string) bool { return piece(segment, "|", 0) == "ZKR" }
		text = strings.Join(slices.DeleteFunc(slices.Clone(m), forged), "\r") + "\r" + placeSegment("ZKR", d.cursor.Era, e.Position, e.Origin)
	}
	_ = conn.SetDeadline(time.Now().Add(frameTimeout))
	if err := writeFrame(conn, text); err != nil {
		return err
	}
	if err := awaitFrame(d.reader); err != nil {
		return err
	}
	reply, err := readFrame(d.reader)
	if err != nil {
		return err
	}
	status, err = checkAck(reply, m.header(mshControlID))
	return err
}

func checkAck(reply []byte, controlID string) (status string, _ error) {
	ack, _ := parse(reply)
	msa := ack.segments("MSA")
	if len(msa) != 1 || piece(msa[0], "|", 2) != controlID {
		return "", errors.New("its answer is not an acknowledgement of this message")
	}
	switch status = piece(msa[0], "|", 1); status {
	case "AA", "CA":
		return status, nil
	case "AE", "AR", "CE", "CR":
		return "", fmt.Errorf("it answered %s", status) // its reason may name the patient
	}
	return "", errors.New("its answer has an unknown acknowledgement code")
}

func (d *delivery) hangUp() {
	if d.conn != nil {
		_ = d.conn.Close()
		d.conn = nil
	}
}

func (d *delivery) reportLag(ctx context.Context) {
	for {
		if end, err := d.Client.End(ctx, true); err == nil {
			next := d.next.Load()
			d.OnLag(Lag{Next: next, Entries: max(uint64(end), next) - next, Delivered: d.delivered.Load(), NotHL7: d.notHL7.Load()})
		} else if ctx.Err() == nil {
			d.Logger.Warn("the lag is unknown", "error", err)
		}
		select {
		case <-time.After(lagEvery):
		case <-ctx.Done():
			return
		}
	}
}
