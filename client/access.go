package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"connectrpc.com/connect"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A Disclosure is documented in package admin.
type Disclosure = admin.Disclosure

// Disclosures says who was given a key's entries, in order of time, then which nodes hold everything, and last whose records are missing.
// It joins the answers of two hospitals' acceptors, so that neither can leave anything out. If the client names a node, it asks that acceptor alone.
// It needs a reader's or an operator's credentials. Only a reader that is not scoped may ask about another hospital's patient.
func (c *Client) Disclosures(ctx context.Context, key string) ([]Disclosure, error) {
	if key == "" || len(key) > ledger.MaxStringBytes || !utf8.ValidString(key) {
		return nil, fmt.Errorf("%w: the key must be 1 to %d bytes of UTF-8", ErrInvalid, ledger.MaxStringBytes)
	}
	ctx, dog, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	answers, err := c.operator.askDisclosures(ctx, key, dog.feed)
	return joinDisclosures(answers), err
}

// askDisclosures returns enough hospitals' answers. It does not use pick, because a search takes seconds when any member is silent.
func (c *operator) askDisclosures(ctx context.Context, key string, progress func()) (map[string]*api.DisclosuresResponse, error) {
	attempts := ask.NewHedged[*node, *api.DisclosuresResponse]()
	defer attempts.End()
	answers := map[string]*api.DisclosuresResponse{}
	var refused refusals
	var last error
	unasked := func(n *node) bool {
		hospital := n.info.Enrolment.Hospital
		for other := range attempts.Awaited() {
			if other.info.Enrolment.Hospital == hospital {
				return false
			}
		}
		return (c.named(n) || hasSeat(n)) && answers[hospital] == nil && refused.lacks(n) && !n.inBackoff()
	}
	for began := time.Now(); ; {
		needed, list := c.nodes.enoughHospitals(), c.nodes.best
		if len(list(c.namedOwn)) > 0 {
			needed = 1
		} else if len(answers) > 0 {
			list = c.nodes.bestOfAll
		}
		if len(answers) >= needed {
			return answers, nil
		}
		hedges := int(time.Since(began) / attemptTimeout)
		if idle := list(unasked); len(idle) > 0 && len(answers)+attempts.Open() < needed+hedges {
			attempts.Try(ctx, idle[0], func(ctx context.Context) (*api.DisclosuresResponse, error) {
				res, err := allDisclosures(ctx, idle[0].link().access(), key, progress)
				if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodeNotFound {
					return nil, errors.New("its program keeps no signed records of access: upgrade the acceptors")
				}
				return res, callError(err)
			})
			continue
		}
		select {
		case <-ctx.Done():
			return nil, ended(ctx, explain(cmp.Or(refused.doubt(), last), attempts.Awaited()))
		case <-time.After(pace.FirstRetry):
		case reply := <-attempts.Replies():
			attempts.Settle(reply)
			switch {
			case reply.Err == nil:
				answers[reply.From.info.Enrolment.Hospital] = reply.Value
			case hearsayError(reply.Err):
				refused.add(reply.From, reply.Err)
			case ctx.Err() == nil:
				last = c.nodes.blame(reply.From, reply.Err)
			}
			if err := refused.believed(c.core); err != nil {
				return nil, err
			}
		}
	}
}

// maxDisclosurePages stops an acceptor whose pages never end. That many hold four million lines.
const maxDisclosurePages = 256

// allDisclosures returns one acceptor's pages as one.
func allDisclosures(ctx context.Context, acceptor api.AccessClient, key string, progress func()) (*api.DisclosuresResponse, error) {
	all := new(api.DisclosuresResponse)
	for range maxDisclosurePages {
		page, err := acceptor.Disclosures(ctx, &api.DisclosuresRequest{Key: key, After: all.Next, Paged: true})
		if err != nil {
			return nil, err
		}
		all.Disclosures, all.Next = append(all.Disclosures, page.Disclosures...), page.Next
		if len(all.Next) == 0 {
			return all, nil
		}
		progress()
	}
	return nil, fmt.Errorf("it has over %d pages on this patient: ask for them with Access/Disclosures", maxDisclosurePages)
}

func (l link) access() api.AccessClient {
	return api.NewAccessClient(&http.Client{Transport: countingTransport{l.transport}}, "https://"+l.address,
		connect.WithReadMaxBytes(api.MaxResponseBytes), api.WithWeighedAnswers())
}

// joinDisclosures keeps each line that any acceptor gave. Of two forms of one line, it keeps the one that says more.
func joinDisclosures(answers map[string]*api.DisclosuresResponse) []Disclosure {
	lines := map[Disclosure]Disclosure{}
	for _, answer := range answers {
		for _, d := range answer.GetDisclosures() {
			line := Disclosure{
				Kind: admin.DisclosureKind(d.Kind), Hospital: d.Hospital, System: d.System, User: d.User, Purpose: d.Purpose,
				Node: d.Node, Via: d.Via, OutOfScope: d.OutOfScope, Late: d.Late, Time: timeOrZero(d.UnixMs), Detail: d.Detail,
			}
			whole := line
			whole.Count = max(d.Count, lines[line].Count)
			whole.Until = slices.MaxFunc([]time.Time{timeOrZero(d.LastUnixMs), lines[line].Until}, time.Time.Compare)
			lines[line] = whole
		}
	}
	section := map[admin.DisclosureKind]int{admin.HoldsEverything: 1, admin.RecordsMissing: 2}
	return slices.SortedFunc(maps.Values(lines), func(a, b Disclosure) int {
		return cmp.Or(cmp.Compare(section[a.Kind], section[b.Kind]), a.Time.Compare(b.Time),
			cmp.Compare(a.Hospital, b.Hospital), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Kind, b.Kind))
	})
}

// timeOrZero caps the time at one that JSON can hold, since any node may have chosen it.
func timeOrZero(unixMillis uint64) time.Time {
	if unixMillis == 0 {
		return time.Time{}
	}
	latest := time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)
	return time.UnixMilli(int64(min(unixMillis, uint64(latest.UnixMilli())))).UTC()
}
