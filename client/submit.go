package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/health"
	"example.com/kestrel/ledger"
)

const (
	heightGrace = 100 * time.Millisecond // to wait for more heights once a majority has given one
)

// A submission is one operator's command, on its way through every acceptor. It is never left to a named node alone,
// which could call it done, keep it, and hand it in when it liked.
type submission struct {
	client    *operator
	newcomers []string
	report    func(Progress) // may be nil
	guard     guard          // may be nil
	ofDrain   bool           // a node may sign it too, and its time in line is progress

	began    time.Time
	stage    api.Stage // the highest that enough nodes have reported
	progress Progress
	seconded bool

	// Nodes are counted by name, since one node may give several addresses.
	reports  map[string]*api.SubmitResponse // each node's last
	refusals map[string]error
	voice    *node // whose words say what is waited for
	trouble  error
	copies   atomic.Pointer[string] // how far the newcomers have got with history
	heard    wordings
}

// wordings holds what a command has been told that it waits for.
type wordings map[string]bool

// news reports whether the words are progress: they are new, and enough nodes have said them.
// So neither a trouble that comes and goes nor one talkative node puts the timeout off for ever.
func (w wordings) news(words string, reports []*api.SubmitResponse, needed int) bool {
	for _, report := range reports {
		if report.GetDetail() == words {
			needed--
		}
	}
	if needed > 0 || w[words] {
		return false
	}
	w[words] = true
	return true
}

// needed returns how many nodes must agree. One of them may lie, unless the cluster is too small to tell.
// The charter says so too, since a node may hide where the other acceptors are.
func (s *submission) needed() int {
	if nodes := s.client.nodes; nodes.acceptors() < 2 && len(nodes.bestOfAll(hasSeat)) < 2 {
		return 1
	}
	return 2
}

// suits reports whether a node is to be given the command. The newcomers report too, since they may be the only nodes left to.
func (s *submission) suits(n *node) bool { return hasSeat(n) || slices.Contains(s.newcomers, n.name()) }

// counts reports whether a node's word counts, when so many are needed. One that has left may second another, but is never enough.
func (s *submission) counts(name string, needed int) bool {
	return needed > 1 || len(s.client.nodes.bestOfAll(func(n *node) bool { return n.name() == name && s.suits(n) })) > 0
}

func (s *submission) run(ctx context.Context, command ledger.Command) error {
	c := s.client
	if err := c.maySign(); err != nil && (!s.ofDrain || !c.credentials.Node) {
		return err
	}
	s.reports = map[string]*api.SubmitResponse{}
	s.refusals = map[string]error{}
	s.heard = wordings{}
	seen, err := s.height(ctx)
	if err == nil && s.guard != nil {
		err = s.guard(ctx, seen)
	}
	if err != nil {
		return err
	}
	ctx, dog, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	request := ledger.AdminRequest{Operator: *c.credentials.OperatorEnrolment(), Seen: seen, Command: command}
	req := &api.SubmitRequest{AdminRequest: ledger.Marshal(request.Sign(c.verifier.lineage.ID(), c.credentials.PrivateKey))}
	s.began = time.Now()
	if len(s.newcomers) > 0 {
		go s.watchCopies(ctx)
	}
	var done answer[*api.SubmitResponse]
	err = fanOut(ctx, c.core, s.suits, func(ctx context.Context, n *node, tell func(*api.SubmitResponse)) error {
		return c.submitTo(ctx, n, req, tell)
	}, func(a answer[*api.SubmitResponse]) (bool, error) {
		if a.err != nil {
			if err := s.fail(a.node, a.err); err != nil || done.node == nil {
				return false, err
			}
			a = done // a node that is done says no more, and the client may since have learnt that its word is enough
		} else if a.value.GetStage() == api.Stage_STAGE_DONE {
			done = a
		}
		if s.hear(a.node, a.value) || s.ofDrain && s.stage == api.Stage_STAGE_COMMITTED {
			dog.feed()
		}
		return s.stage == api.Stage_STAGE_DONE, nil
	})
	switch {
	case err == nil || final(err):
		return err
	case s.stage == api.Stage_STAGE_UNADMITTED:
		return fmt.Errorf("%w: %s", ErrInvalid, s.progress.Waiting)
	case s.progress.Waiting != "":
		s.trouble = errors.New(s.progress.Waiting)
	}
	return fmt.Errorf("%w: the change may yet be made; repeat the command to watch it: %w", ErrOutcomeUnknown, noting(err, s.trouble))
}

// height returns how far the log has got. It asks for no barrier, which a corrupt leader could
// hold up. It takes the second highest answer, so that no one node can make the request early or stale.
func (s *submission) height(ctx context.Context) (ledger.Height, error) {
	c := s.client
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	asking, enough := context.WithCancel(ctx)
	defer enough()
	heights := map[string]uint64{}
	err := fanOut(asking, c.core, hasSeat, func(ctx context.Context, n *node, tell func(uint64)) error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		height, err := c.heightAt(ctx, n)
		if err == nil {
			tell(height)
		}
		return callError(err)
	}, func(a answer[uint64]) (bool, error) {
		// A failure is a reason to count again too: the client may since have learnt that the node has no seat.
		if a.err == nil {
			heights[a.node.name()] = a.value
		} else if err := s.fail(a.node, a.err); err != nil {
			return false, err
		}
		voting := len(c.nodes.bestOfAll(func(n *node) bool { return n.view.Load().GetVoting() }))
		if len(heights) >= max(s.needed(), voting/2+1) {
			time.AfterFunc(heightGrace, enough)
		}
		return len(heights) >= max(s.needed(), len(c.nodes.bestOfAll(hasSeat))), nil
	})
	if ctx.Err() != nil {
		return 0, ended(ctx, noting(errors.New("too few acceptors answered"), s.trouble))
	} else if final(err) {
		return 0, err
	}
	clear(s.refusals)
	sorted := slices.Sorted(maps.Values(heights))
	return ledger.Height(sorted[max(0, len(sorted)-s.needed())]), nil
}

// heightAt asks one node how far it has committed. A node's credentials have no right to the actions.
func (c *operator) heightAt(ctx context.Context, n *node) (uint64, error) {
	if !c.credentials.Operator {
		res, err := n.link().Members(ctx, &api.MembersRequest{Brief: true})
		return res.GetHeight(), err
	}
	res, err := n.link().admin.Actions(ctx, &api.ActionsRequest{OnlyHeight: true})
	return res.GetHeight(), err
}

// fail notes that a call to a node has failed. It returns the error if that is final, and enough nodes say so.
func (s *submission) fail(n *node, err error) error {
	s.trouble = fmt.Errorf("%s: %w", n.name(), err)
	if n == s.voice {
		s.voice = nil
	}
	if final(err) {
		s.refusals[n.name()] = err
		if needed := s.needed(); len(s.refusals) >= needed && s.counts(n.name(), needed) {
			return err
		}
	}
	return nil
}

// hear takes one node's report, and reports whether that is progress.
func (s *submission) hear(n *node, res *api.SubmitResponse) bool {
	s.reports[n.name()] = res
	needed := s.needed()
	var best []*api.SubmitResponse
	for name, report := range s.reports {
		if s.counts(name, needed) {
			best = append(best, report)
		}
	}
	if len(best) < needed {
		return false
	}
	copies := *cmp.Or(s.copies.Load(), new(string))
	progressed := s.heard.news(res.GetDetail(), best, needed)
	progressed = s.heard.news(copies, nil, 0) || progressed // only the leader knows of them
	slices.SortFunc(best, func(a, b *api.SubmitResponse) int { return cmp.Compare(b.GetStage(), a.GetStage()) })
	best = best[:needed]
	p := s.progress
	if stage := min(best[len(best)-1].GetStage(), api.Stage_STAGE_DONE); stage > s.stage {
		s.stage = stage
		s.voice = nil
		progressed = true
	}
	if s.stage >= api.Stage_STAGE_SWITCHED && p.Switched == 0 {
		p.Switched = time.Since(s.began)
	}
	if s.stage == api.Stage_STAGE_DONE {
		s.progress = Progress{Switched: p.Switched, Released: time.Since(s.began)}
		s.seconded = !slices.ContainsFunc(best, func(r *api.SubmitResponse) bool { return !r.GetSeconded() })
		return true
	}
	if res.GetStage() == s.stage && cmp.Or(s.voice, n) == n {
		s.voice = n
		p.Waiting = res.GetDetail() + copies
	}
	if p != s.progress && s.report != nil {
		s.report(p)
	}
	s.progress = p
	return progressed
}

// submitTo submits a request to one node, and passes its reports on until it ends.
func (c *operator) submitTo(ctx context.Context, n *node, req *api.SubmitRequest, tell func(*api.SubmitResponse)) error {
	ctx, silence, cancel := c.watch(ctx, attemptTimeout)
	defer cancel()
	submit := n.link().admin.Submit
	if !c.credentials.Operator {
		submit = n.link().admin.SubmitOwnDrain
	}
	call, err := submit(ctx, req)
	if err != nil {
		return callError(err)
	}
	defer call.Close() //nolint:errcheck // the stream is over
	for call.Receive() {
		silence.feed()
		tell(call.Msg())
		if call.Msg().GetStage() == api.Stage_STAGE_DONE {
			return nil
		}
	}
	return callError(cmp.Or(call.Err(), errors.New("it stopped reporting")))
}

// fanOut calls every node that suits, also those that come to later, and repeats each call until it succeeds.
// It gives take all that the calls tell and their errors, one at a time, until take is done or fails, or ctx ends.
func fanOut[T any](
	ctx context.Context, c *core, suits filter,
	call func(ctx context.Context, n *node, tell func(T)) error, take func(answer[T]) (done bool, _ error),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer[T])
	called := map[*node]bool{}
	pass := func(a answer[T]) {
		select {
		case answers <- a:
		case <-ctx.Done():
		}
	}
	for {
		for _, n := range c.nodes.bestOfAll(func(n *node) bool { return !called[n] && suits(n) }) {
			called[n] = true
			go func() {
				for {
					err := call(ctx, n, func(value T) { pass(answer[T]{n, value, nil}) })
					if err == nil || ctx.Err() != nil {
						return
					}
					pass(answer[T]{node: n, err: err})
					if !await.Sleep(ctx, api.RepeatEvery) {
						return
					}
				}
			}()
		}
		select {
		case a := <-answers:
			if done, err := take(a); done || err != nil {
				return err
			}
		case <-time.After(api.RepeatEvery):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// watchCopies asks the leader what the newcomers hold. No other node knows, and
// without it a long copy would look like no progress.
func (s *submission) watchCopies(ctx context.Context) {
	for await.Sleep(ctx, refreshEvery) {
		views, err := s.client.statuses.views(ctx)
		if err != nil || !health.Leads(views[0].value) {
			continue
		}
		var copies string
		for _, p := range views[0].value.GetPeers() {
			if slices.Contains(s.newcomers, p.GetName()) && p.GetHoldsFrom() > 1 {
				copies += fmt.Sprintf("; %s holds history back to block %d", p.GetName(), p.GetHoldsFrom())
			}
		}
		s.copies.Store(&copies)
	}
}
