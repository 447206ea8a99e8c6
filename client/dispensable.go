package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/health"
	"example.com/kestrel/ledger"
)

// A guard judges a command by the cluster as it is at the height that the request will name, or later.
// Nodes void the request if another member is revoked or removed after that height.
type guard func(ctx context.Context, seen ledger.Height) error

// revocable guards the quorum and the copies. With force, the other members' own word overrides the leader's, and one copy will do.
func (c *operator) revocable(key ledger.Key, force bool) guard {
	return func(ctx context.Context, seen ledger.Height) error {
		if !force && c.mayRunOldRules() { // a revocation is urgent, so it waits for no status that it can do without
			if err := c.currentRules(ctx, seen); err != nil {
				return err
			}
		}
		name, err := c.memberName(ctx, key, seen)
		if name == "" {
			return err
		}
		err = c.byLeadersWord(ctx, func(s *Status) error { return health.CheckRevocable(s, name) })
		if err != nil && force {
			return c.byOwnWords(ctx, seen, []string{name}, func(s *Status) error { return health.CheckRest(s, name, 1) })
		}
		return err
	}
}

// removable guards only the quorum, since a removed member is kept until its copy is not needed.
// The leader's word cannot refuse, or it could prevent its own removal.
func (c *operator) removable(names []string) guard {
	return func(ctx context.Context, seen ledger.Height) error {
		check := func(s *Status) error { return health.CheckRemovable(s, names) }
		if c.byLeadersWord(ctx, check) == nil {
			return nil
		}
		return c.byOwnWords(ctx, seen, names, check)
	}
}

// memberName returns the name of the member that has a key, or "" if none has. The client's own list may lack a newcomer.
func (c *operator) memberName(ctx context.Context, key ledger.Key, seen ledger.Height) (name string, _ error) {
	for _, e := range c.Enrolments() {
		if e.Key == key {
			return e.Name, nil
		}
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	err := fanOut(ctx, c.core, hasSeat, func(ctx context.Context, n *node, tell func([]*api.Member)) error {
		res, err := n.link().Members(ctx, &api.MembersRequest{Brief: true})
		if err != nil {
			return callError(err)
		} else if res.GetHeight() < uint64(seen) {
			return errors.New("it is catching up")
		}
		tell(res.GetMembers())
		return nil
	}, func(a answer[[]*api.Member]) (bool, error) {
		if i := slices.IndexFunc(a.value, func(m *api.Member) bool { return bytes.Equal(m.GetKey(), key[:]) }); i >= 0 {
			name = a.value[i].GetName()
		}
		return a.err == nil, nil
	})
	return name, err
}

func (c *operator) byLeadersWord(ctx context.Context, check func(*Status) error) error {
	status, err := c.statuses.status(ctx)
	if err != nil {
		return err
	}
	if err := check(status); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// byOwnWords checks a status that is made of what each member that stays says of itself.
func (c *operator) byOwnWords(ctx context.Context, seen ledger.Height, going []string, check func(*Status) error) error {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	nodes := c.nodes.bestOfAll(func(n *node) bool { return hasSeat(n) && !slices.Contains(going, n.name()) })
	answers := make(chan view, len(nodes))
	for _, n := range nodes {
		go func() {
			status, err := askStatus(ctx, n)
			answers <- view{n, status, err}
		}()
	}
	refusal := errors.New("no other member answers, so the log would stop: start or replace those that are down first")
	var words []*api.StatusResponse
	for range nodes {
		if v := <-answers; v.err == nil && v.value.GetHeight() >= uint64(seen) {
			words = append(words, v.value)
			refusal = checkAroundEach(words, check)
			if refusal == nil {
				return nil
			}
		}
	}
	if ctx.Err() != nil {
		return ended(ctx, refusal)
	}
	return fmt.Errorf("%w: %w", ErrInvalid, refusal)
}

// checkAroundEach passes if the check does for those that some acceptor reaches, since a leader needs only its own links.
func checkAroundEach(words []*api.StatusResponse, check func(*Status) error) error {
	refusal := errors.New("no other acceptor answers, so the log would stop: start or replace those that are down first")
	var cut string
	for _, hub := range words {
		if !slices.Contains(hub.GetAcceptors(), hub.GetNode()) { // it sends no pings
			continue
		}
		var reached []*Status
		for _, word := range words {
			if slices.Contains(hub.GetUnanswered(), word.GetNode()) || slices.Contains(word.GetUnanswered(), hub.GetNode()) {
				cut = fmt.Sprintf("%q and %q do not reach each other, so one of them counts as down", hub.GetNode(), word.GetNode())
			} else {
				reached = append(reached, health.Describe(word))
			}
		}
		if len(reached) == 0 {
			continue
		}
		refusal = check(firstHand(reached))
		if refusal == nil {
			return nil
		}
	}
	if cut != "" {
		return fmt.Errorf("%w (%s)", refusal, cut)
	}
	return refusal
}

// firstHand returns the latest of some nodes' statuses, with only each node's own heartbeat. A member is barred if any says so.
func firstHand(words []*Status) *Status {
	status := *slices.MaxFunc(words, func(a, b *Status) int { return cmp.Compare(a.Height, b.Height) })
	status.Healthy = false
	status.Members = slices.Clone(status.Members)
	for i := range status.Members {
		m := &status.Members[i]
		m.Heartbeat = nil
		for _, word := range words {
			j := slices.IndexFunc(word.Members, func(other Member) bool { return other.Name == m.Name })
			if j < 0 {
				continue
			}
			m.Barred = m.Barred || word.Members[j].Barred
			if word.Node == m.Name {
				m.Heartbeat = word.Members[j].Heartbeat
			}
		}
	}
	return &status
}
