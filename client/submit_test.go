package client_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

func (a fakeAdmin) Actions(context.Context, *api.ActionsRequest) (*api.ActionsResponse, error) {
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if a.node.heights++; a.node.noHeight {
		return nil, errors.New("so the test says")
	}
	return &api.ActionsResponse{Actions: a.node.actions}, nil
}

func (a fakeAdmin) Submit(ctx context.Context, _ *api.SubmitRequest, stream *connect.ServerStream[api.SubmitResponse]) error {
	var stage api.Stage
	var fails bool
	var words func(int) string
	a.node.do(func() {
		words = a.node.words
		stage, fails, a.node.commanded = a.node.stage, a.node.noReport, true
		a.node.submits++
	})
	if fails {
		return errors.New("so the test says")
	}
	for i := 0; words != nil && await.Sleep(ctx, 10*time.Millisecond); i++ {
		if err := stream.Send(&api.SubmitResponse{Stage: stage, Detail: words(i)}); err != nil {
			return err
		}
	}
	return stream.Send(&api.SubmitResponse{Stage: stage, Seconded: true})
}

func TestACommandThatGetsNowhereEndsThoughTheWordsChange(t *testing.T) {
	t.Parallel()
	for name, words := range map[string]func(node, report int) string{
		"a trouble comes and goes":     func(_, report int) string { return strconv.Itoa(report / 3 % 2) },
		"each node has ever new words": func(node, report int) string { return fmt.Sprint(node, report) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t, 3)
			operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
			f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
			f.do(func() {
				for i, n := range f.nodes {
					n.stage, n.words = api.Stage_STAGE_COMMITTED, func(report int) string { return words(i, report) }
				}
			})
			ctx := deadline(t)
			_, err := f.dial(client.Options{Timeout: time.Second}).Revoke(ctx, ledger.Key{1})
			if ctx.Err() != nil || !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("got %v, want it to end at its own timeout", err)
			}
		})
	}
}

// The named node says that a revocation is done, and keeps it from the log.
func TestANamedNodeCannotCallACommandDoneAndKeepIt(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
	f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
	liar, honest := f.nodes[0], f.nodes[1:]
	f.do(func() {
		liar.stage, honest[0].stage, honest[1].stage = api.Stage_STAGE_DONE, api.Stage_STAGE_SUBMITTED, api.Stage_STAGE_SUBMITTED
	})
	c := f.dial(client.Options{Node: "n1"})

	ctx, giveUp := context.WithCancel(deadline(t))
	defer giveUp()
	go func() {
		defer giveUp()
		_ = f.await(ctx, func() bool { return liar.commanded && honest[0].commanded && honest[1].commanded })
		f.mu.Unlock()
	}()
	_, err := c.Revoke(ctx, ledger.Key{1})
	wantError(t, err, client.ErrOutcomeUnknown, true, true)
	f.do(func() {
		if !honest[0].commanded || !honest[1].commanded {
			t.Error("the command was left to the named node")
		}
		honest[0].stage = api.Stage_STAGE_DONE
	})
	if seconded, err := c.Revoke(deadline(t), ledger.Key{1}); !seconded || err != nil {
		t.Errorf("on the word of two nodes, seconded is %v: %v", seconded, err)
	}
}

// The founders have gone. The client can reach only a liar, which lists none of the other acceptors that the charter seats.
func TestANodeThatHidesTheOtherAcceptorsCannotCallACommandDone(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 4)
	operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
	f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
	liar := f.nodes[3]
	f.profile.Addresses = []string{liar.member.GetClientAddress()}
	lists := 0
	f.do(func() {
		acceptors := ledger.NewGroup(f.log.Seat(3), f.log.Enrol(ledger.RoleNode, "n6").Seat, f.log.Enrol(ledger.RoleNode, "n7").Seat)
		f.log.Open(f.log.ByPromises(f.log.Seat(3), acceptors))
		f.log.Append("a")
		for _, founder := range f.nodes[:3] {
			founder.member.Acceptor = false
			founder.kill()
		}
		liar.stage = api.Stage_STAGE_DONE
		liar.onMembers = func(*api.MembersResponse) { f.do(func() { lists++ }) }
	})
	c := f.dial(client.Options{Node: "n4"})
	_, err := c.End(deadline(t), false) // a charter that is slow to come is left to the first call
	check(t, err)
	var atFirst int
	f.do(func() { atFirst = lists })
	f.waitFor("the client has taken a list under the new charter", func() bool { return lists > atFirst+1 })
	ctx, giveUp := context.WithTimeout(deadline(t), time.Second) // it must not succeed
	defer giveUp()
	if _, err := c.Revoke(ctx, ledger.Key{1}); err == nil {
		t.Error("a revocation is done on one node's word")
	}
	f.do(func() {
		if liar.commanded {
			t.Error("the liar alone has the signed command")
		}
	})
}

// The one acceptor that stays answers once, while the client still needs two. Only then does it learn that the others have left.
func TestACommandDoesNotWaitForANodeThatHasLeft(t *testing.T) {
	t.Parallel()
	heights := func(n *fakeNode) int { return n.heights }
	submits := func(n *fakeNode) int { return n.submits }
	for _, test := range []struct {
		name               string
		noHeight, noReport bool // of the leavers
		calls              func(*fakeNode) int
	}{
		{"for the height", true, true, heights},
		{"for the outcome", false, true, submits},
		{"for the outcome, when a leaver spoke last", false, false, submits},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t, 3)
			operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
			f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
			stayer, leavers := f.nodes[0], f.nodes[1:]
			f.do(func() {
				stayer.stage = api.Stage_STAGE_DONE
				for _, n := range leavers {
					n.stage, n.noHeight, n.noReport = api.Stage_STAGE_SUBMITTED, test.noHeight, test.noReport
				}
			})
			c := f.dial(client.Options{Timeout: time.Minute})
			outcome := make(chan error, 1)
			go func() { outcome <- second(c.Revoke(deadline(t), ledger.Key{1})) }()

			var atFirst int
			f.waitFor("the acceptor that stays has answered", func() bool {
				atFirst = test.calls(leavers[0])
				return test.calls(stayer) > 0
			})
			f.waitFor("the client has asked a leaver twice more", func() bool { return test.calls(leavers[0]) >= atFirst+2 })
			if len(outcome) > 0 {
				t.Fatalf("the command ended on the word of one acceptor in three: %v", <-outcome)
			}
			f.do(func() {
				f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0))))
				f.log.Append("a")
				for _, n := range leavers {
					n.member.Acceptor, n.member.Standing = false, api.Standing_STANDING_RELEASED
					n.kill()
				}
			})
			check(t, <-outcome)
		})
	}
}

// The liar speaks while the client still needs two words. One is enough once it has left, but not its own.
func TestANodeThatHasLeftCannotCallACommandDone(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
	f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
	stayer, liar := f.nodes[0], f.nodes[1]
	f.do(func() {
		for _, n := range f.nodes {
			n.stage = api.Stage_STAGE_SUBMITTED
		}
		liar.stage = api.Stage_STAGE_DONE
	})
	c := f.dial(client.Options{Timeout: time.Minute})
	outcome := make(chan error, 1)
	go func() { outcome <- second(c.Revoke(deadline(t), ledger.Key{1})) }()
	f.waitFor("the liar has answered", func() bool { return liar.submits > 0 && stayer.submits > 1 })
	f.do(func() {
		f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0))))
		f.log.Append("a")
		for _, n := range f.nodes[1:] {
			n.member.Acceptor, n.member.Standing = false, api.Standing_STANDING_RELEASED
		}
	})
	var atFirst int
	f.waitFor("the client knows that the others have left", func() bool {
		atFirst = stayer.submits
		return !c.KnowsAsMember("n2") && !c.KnowsAsMember("n3")
	})
	f.waitFor("the acceptor has reported twice more", func() bool { return stayer.submits >= atFirst+2 || len(outcome) > 0 })
	if len(outcome) > 0 {
		t.Fatalf("the command ended on the word of a node that has left: %v", <-outcome)
	}
	f.do(func() { stayer.stage = api.Stage_STAGE_DONE })
	check(t, <-outcome)
}
