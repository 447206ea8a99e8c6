package server

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// maxNewsBytes bounds the charters in one response. A client that lacks more asks for them.
	maxNewsBytes = 64 << 10
	// editionLasts is how soon a list is made anew with no change of the membership, for a conviction makes none.
	editionLasts = 10 * time.Second
)

// A newsDesk tells append streams what their clients would otherwise poll for, each on a second connection.
type newsDesk struct {
	*host
	quotas   *quotas
	heads    *headServer
	statuses *statusServer

	mu       sync.Mutex
	editions map[string]*edition // by the callers' hospital
}

// An edition is a list of the members that thousands of streams share. It never changes.
type edition struct {
	number     uint64 // rises when the members or the charter do change
	list       *api.MembersResponse
	membership *state.Membership
	madeAt     time.Time
}

// latest returns the edition for a hospital.
func (d *newsDesk) latest(hospital string) *edition {
	d.mu.Lock()
	defer d.mu.Unlock()
	status, old := d.node.Status(), d.editions[hospital]
	sameCharter := old != nil && bytes.Equal(old.list.Charter, status.Committed.Charter[:])
	if sameCharter && old.membership == status.Membership && time.Since(old.madeAt) < editionLasts {
		return old
	}
	e := &edition{number: 1, list: d.statuses.listMembers(status, hospital, &api.MembersRequest{Brief: true}), membership: status.Membership, madeAt: time.Now()}
	if old != nil {
		e.number = old.number
		if !sameCharter || len(old.list.Releases) != len(e.list.Releases) || !slices.EqualFunc(old.list.Members, e.list.Members, func(a, b *api.Member) bool { return proto.Equal(a, b) }) {
			e.number++
		}
	}
	d.editions[hospital] = e
	return e
}

// A subscription is one stream's share of the news. A nil one has none.
type subscription struct {
	desk     *newsDesk
	hospital string
	asking   chan struct{}                  // full from a question until its answer is taken
	answers  chan *api.AppendStreamResponse // has room for that answer

	// Only the goroutine that sends uses these.
	endorsed *endorsed
	told     uint64
	round    ledger.Round // of the last charter that was named
}

// subscribe returns nil unless the caller asks for news, and the node has a membership to tell of.
func (d *newsDesk) subscribe(ctx context.Context, header http.Header) *subscription {
	if header.Get(api.NewsHeader) != "1" || d.gatewayOnly {
		return nil
	}
	return &subscription{desk: d, hospital: caller(ctx).Hospital, asking: make(chan struct{}, 1), answers: make(chan *api.AppendStreamResponse, 1)}
}

// add puts in a response what the stream has yet to be told, and reports whether there was any.
func (s *subscription) add(res *api.AppendStreamResponse) bool {
	if s == nil {
		return false
	}
	endorsed, listed := s.addEndorsements(res), s.addMembers(res)
	return endorsed || listed
}

func (s *subscription) addEndorsements(res *api.AppendStreamResponse) bool {
	latest := s.desk.statuses.endorsements.latest()
	if latest == s.endorsed || len(latest.encoded) == 0 {
		return false
	}
	s.endorsed, res.Endorsements = latest, latest.encoded
	return true
}

func (s *subscription) addMembers(res *api.AppendStreamResponse) bool {
	e := s.desk.latest(s.hospital)
	if e.number == s.told {
		return false
	}
	res.Members = e.list
	hash := ledger.Hash(e.list.Charter)
	if charter := s.desk.lineage.Charter(hash); charter != nil {
		if s.told > 0 && s.round.Less(charter.Round) {
			page, _ := s.desk.lineage.Page(hash, s.round, maxNewsBytes, false)
			res.Charters = encodeCharters(page)
		}
		s.round = charter.Round
	}
	s.told = e.number
	return true
}

// ask has a question about the head answered, under the limits of a call of its own. It does not wait for the answer.
func (s *subscription) ask(ctx context.Context, seen [][]byte) error {
	if len(seen) == 0 {
		return nil
	} else if s == nil {
		return invalid("seen: this stream has no news")
	} else if _, err := decodeSeen(seen); err != nil {
		return err
	}
	select {
	case s.asking <- struct{}{}:
	default:
		return invalid("seen: the last question has yet to be answered")
	}
	go func() {
		res := new(api.AppendStreamResponse)
		if head, err := s.desk.confirm(ctx, seen); err != nil {
			res.HeadFailure = cmp.Or(api.FailureOf(err), classify(err))
		} else {
			res.Head = head
		}
		s.answers <- res
	}()
	return nil
}

// answered gives the answers to ask. Call taken before sending each.
func (s *subscription) answered() <-chan *api.AppendStreamResponse {
	if s == nil {
		return nil
	}
	return s.answers
}

func (s *subscription) taken() { <-s.asking }

func (d *newsDesk) confirm(ctx context.Context, seen [][]byte) (*api.HeadResponse, error) {
	limit := d.quotas.allowance(ctx, otherCalls)
	if full := limit.take(1); full != nil {
		return nil, full
	}
	defer limit.release(1)
	if err := d.quotas.meters.calls.spend(ctx, 1); err != nil {
		return nil, err
	}
	return d.heads.Head(ctx, &api.HeadRequest{Seen: seen, Confirm: api.Confirm_CONFIRM_SOON})
}
