package consumer

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// The search for a consumer's record looks at the log's last firstWindow positions, and then at windowGrowth times as many each time.
const firstWindow, windowGrowth = 256, 4

// A log is what a consumer needs of a client.
type log interface {
	Hospital() string
	Scoped() bool
	Discarded(context.Context, ledger.Position) (bool, error)
	MostSurvived(era uint64) ledger.Position
	End(ctx context.Context, fresh bool) (ledger.Position, error)
	Read(context.Context, client.Query) iter.Seq2[client.Entry, error]
	ReadWithProgress(context.Context, client.Query, func(client.Landmark)) iter.Seq2[client.Entry, error]
	ReadLink(context.Context, client.Entry) (client.Link, error)
	Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error)
	append(ctx context.Context, key string, payload []byte) error
}

type clientLog struct {
	*client.Client
	writer *client.Writer
}

// append does not settle an unknown outcome: a lookup shows which record is in force.
func (l *clientLog) append(ctx context.Context, key string, payload []byte) (err error) {
	if l.writer == nil {
		l.writer, err = l.NewWriter(ctx)
	}
	if err == nil {
		_, err = l.writer.Append(ctx, key, payload)
	}
	if err != nil {
		l.writer = nil
	}
	if errors.Is(err, client.ErrDenied) {
		return fmt.Errorf("a consumer keeps its place in the log, so its key needs the rights reader and writer: %w", err)
	}
	return err
}

// passing reports whether the log may yet do what it has failed to.
func passing(err error) bool {
	return client.Retryable(err) || errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrUntraceable)
}

// A store follows one consumer's records.
type store struct {
	log log
	key string

	current record          // in force as of asOf; its revision is 0 if there is none
	at      ledger.Position // of current
	asOf    ledger.Mark
}

func newStore(l log, name string) store {
	return store{log: l, key: recordKey(l.Hospital(), name)}
}

// find searches back from the log's end, so its cost depends on how long ago the consumer last wrote, and not on the log's age.
// Beyond the index it reads the log itself, but not below floor. If it has had to stop short, it returns the position before which it cannot tell.
func (s *store) find(ctx context.Context, floor ledger.Position) (unknownBefore ledger.Position, _ error) {
	end, err := s.log.End(ctx, true)
	if err != nil {
		return 0, err
	}
	for window := ledger.Position(firstWindow); ; window *= windowGrowth {
		from := end - min(end, window)
		s.current = record{}
		completeFrom, err := s.readFrom(ctx, from, floor)
		switch {
		case err != nil:
			return 0, err
		case s.current.Revision > 0 && s.current.Seen >= completeFrom: // otherwise it may be a stale instance's
			return 0, nil
		case from == 0 || completeFrom > from:
			return completeFrom, nil
		}
	}
}

func (s *store) refresh(ctx context.Context) error {
	_, err := s.readFrom(ctx, s.asOf.Position, 0)
	return err
}

func (s *store) readFrom(ctx context.Context, from, floor ledger.Position) (completeFrom ledger.Position, _ error) {
	// The hospital's own node can sign records for it, so nothing is lost by taking that node's word.
	history, err := s.log.Lookup(ctx, s.key, client.LookupOptions{From: from, Origin: s.log.Hospital(), OwnWord: true})
	if err != nil {
		return 0, err
	}
	completeFrom = history.CompleteFrom
	from = max(from, floor)
	if from < completeFrom {
		if completeFrom, err = s.scan(ctx, from, completeFrom); err != nil {
			return 0, err
		}
	}
	for i := range history.Entries {
		if err := s.note(&history.Entries[i]); err != nil {
			return 0, err
		}
	}
	s.asOf = history.AsOf
	return completeFrom, nil
}

// scan reads positions that a lookup did not cover. Its result is later than from only if the log has discarded some.
func (s *store) scan(ctx context.Context, from, until ledger.Position) (completeFrom ledger.Position, _ error) {
	if from >= until {
		return until, nil
	}
	for e, err := range s.log.Read(ctx, client.Query{From: from, Before: until, Follow: true}) {
		if gone, ok := errors.AsType[*client.GoneError](err); ok && gone.Next() > from {
			return s.scan(ctx, gone.Next(), until)
		}
		if err == nil && e.Key == s.key && e.Origin == s.log.Hospital() {
			err = s.note(&e)
		}
		if err != nil {
			return 0, err
		}
	}
	return from, nil
}

// note takes the hospital's next entry on the consumer's key.
func (s *store) note(e *client.Entry) error {
	r, err := decodeRecord(e)
	if r.Revision > s.current.Revision {
		s.current = r
		s.at = e.Position
	}
	return err
}

// A Status is what a consumer last saved.
type Status struct {
	Next      uint64   `json:"next_position"` // every chosen entry before it is delivered
	Entries   uint64   `json:"lag_entries"`   // from there to the end of the log, chosen or not
	Era       uint64   `json:"era"`
	Instances []string `json:"instances"` // one that has died is listed until another has work for it
	Shards    []Shard  `json:"shards"`
}

// Inspect returns the status of a consumer of the client's hospital, running or not. It needs only the right to read.
func Inspect(ctx context.Context, c *client.Client, name string) (*Status, error) {
	return inspect(ctx, &clientLog{Client: c}, name)
}

func inspect(ctx context.Context, l log, name string) (*Status, error) {
	if err := (&Config{Name: name}).Check(); err != nil {
		return nil, err
	}
	s := newStore(l, name)
	if _, err := s.find(ctx, 0); err != nil {
		return nil, err
	}
	if s.current.Revision == 0 {
		return nil, fmt.Errorf("%w: the log shows no consumer %s of %s", client.ErrInvalid, name, l.Hospital())
	}
	next := s.current.first()
	seesAll := !l.Scoped() || s.current.Reads == readsScope // that the consumer is given
	passed := func(at client.Landmark) {
		if seesAll {
			next = at.Next
		}
	}
	for e, err := range l.ReadWithProgress(ctx, client.Query{From: next, Before: next + saveEveryEntries}, passed) { // records are no backlog
		if err != nil || e.Position > next && !seesAll {
			break
		}
		next = e.Position
		if !IsRecord(&e) {
			break
		}
		next++
	}
	status := &Status{Next: uint64(next), Entries: uint64(max(s.asOf.Position, next) - next), Era: s.current.Era, Instances: []string{}, Shards: s.current.Shards}
	for _, m := range s.current.Instances {
		status.Instances = append(status.Instances, m.ID)
	}
	return status, nil
}
