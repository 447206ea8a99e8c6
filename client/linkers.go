package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// maxLinkersCalls bounds the members that are asked at once.
const maxLinkersCalls = 64

// AllowLinks lets a system, named as HOSPITAL/SYSTEM, make so many links in a UTC day, and undo any. With 0 it bars the system.
// That holds only once it is seconded: operators of two hospitals have asked, or of the one that has every acceptor.
// A linked key's lookups are refused to programs that do not follow links, so see [Client.Linkers] first.
func (c *Client) AllowLinks(ctx context.Context, system string, perDay uint64) (seconded bool, _ error) {
	command := ledger.AllowingLinks(system, perDay)
	if order := state.Parse(command); order.Verb != ledger.VerbLinker || order.Linker.Name != system {
		return false, fmt.Errorf("%w: name the system as HOSPITAL/SYSTEM, with at most %d links a day", ErrInvalid, state.MaxLinks)
	}
	s := &submission{client: c.operator, guard: c.operator.takesFrom9("links")}
	err := s.run(ctx, command)
	return s.seconded, err
}

// Linkers says which systems may link, and which have lately looked patients up without following links. A hospital's own node may be
// the only one that a system asks, so every member is asked. It needs an operator's credentials, and fails only if no acceptor answers.
func (c *Client) Linkers(ctx context.Context) (*admin.Linkers, error) {
	if err := c.operator.mayOperate(); err != nil {
		return nil, err
	} else if _, err := c.End(ctx, true); err != nil {
		return nil, err
	}
	var (
		mu     sync.Mutex
		result admin.Linkers
		newest *api.LinkersResponse
		why    error
	)
	result.PlainLookups, result.Silent, why = c.askForOldCallers(ctx, func(ctx context.Context, n *node) ([]*api.PlainLookup, error) {
		res, err := n.link().admin.Linkers(ctx, new(api.LinkersRequest))
		mu.Lock()
		defer mu.Unlock()
		if err == nil && c.governs(n) && (newest == nil || res.GetHeight() > newest.GetHeight()) {
			newest = res
		}
		return res.GetPlainLookups(), err
	})
	if newest == nil { // the nodes may be too old to have the call
		return nil, cmp.Or(c.operator.takesFrom9("links")(ctx, 0), fmt.Errorf("%w: no acceptor answered: %w", ErrUnavailable, why))
	}
	for _, l := range slices.Concat(newest.GetAllowed(), newest.GetAsked()) {
		result.Systems = append(result.Systems, admin.Linker{System: l.GetName(), PerDay: l.GetPerDay(), AskedBy: l.GetAskedBy()})
	}
	return &result, nil
}

// askForOldCallers asks every member for a list of systems, and joins the lists. It also returns the members that were silent, and why one was.
func (c *core) askForOldCallers(ctx context.Context, list func(context.Context, *node) ([]*api.PlainLookup, error)) (_ []admin.PlainLookup, silent []string, why error) {
	var (
		mu      sync.Mutex
		asking  errgroup.Group
		systems = map[string]admin.PlainLookup{}
	)
	why = errors.New("none is known")
	asking.SetLimit(maxLinkersCalls)
	for _, n := range c.nodes.best(func(n *node) bool { return n.view.Load().GetStanding() != api.Standing_STANDING_RELEASED }) {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			listed, err := list(ctx, n)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent, why = append(silent, n.name()), callError(err)
			}
			for _, l := range listed {
				if at := timeOrZero(l.GetUnixMs()); at.After(systems[l.GetName()].Time) {
					systems[l.GetName()] = admin.PlainLookup{System: l.GetName(), Node: n.name(), Time: at}
				}
			}
			return nil
		})
	}
	_ = asking.Wait()
	slices.Sort(silent)
	return slices.SortedFunc(maps.Values(systems), func(a, b admin.PlainLookup) int { return cmp.Compare(a.System, b.System) }), silent, why
}
