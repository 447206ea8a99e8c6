package auditwatch

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// nodesFile lists the members' addresses, so that a restart finds the cluster when every founder has gone.
	nodesFile = "nodes.txt"
	// membersEvery is how many turns a node's list of members is used for, unless its round changes.
	membersEvery = 12
	// spentTurns is about how many turns the time that a node has taken is remembered for.
	spentTurns = 64
	maxNodes   = 1024
)

var (
	errUnasked = errors.New("it has not been asked yet")
	errHung    = errors.New("it does not answer in time")
)

// A Link is a connection to whichever node is at one address.
type Link interface {
	Head(context.Context, *api.HeadRequest) (*api.HeadResponse, error)
	Lineage(context.Context, *api.LineageRequest) (*api.LineageResponse, error)
	Members(context.Context, *api.MembersRequest) (*api.MembersResponse, error)
	// Evidence is a [Source].
	Evidence(ctx context.Context, heights ranges.Range, each func(audit.Record) error) error
	// Peer returns the node that last answered, by its certificate.
	Peer() enrol.Identity
	Close()
}

// A node is what the watcher knows of one address.
type node struct {
	Link
	address string
	spent   time.Duration // on its evidence, lately
	hung    atomic.Bool   // it let a whole request pass in silence, and has not answered since
	probing atomic.Bool

	answer *api.HeadResponse // of this turn
	err    error             // why this turn has no verified answer

	checked ledger.Hash   // of the last answer that was verified
	height  ledger.Height // of that answer's highest block
	charter ledger.Hash   // of that block
	differs bool          // that answer showed another branch than the copy's

	members    *api.MembersResponse // of this turn, if it was asked
	lists      []string             // the addresses in its last list of members
	membersDue int                  // the turn at which to ask again
}

// watch adds the addresses that are new.
func (w *Watcher) watch(addresses []string) {
	for _, address := range addresses {
		if address != "" && len(w.nodes) < maxNodes && !w.watches(address) {
			w.nodes = append(w.nodes, &node{Link: w.config.Dial(address), address: address, err: errUnasked})
		}
	}
}

func (w *Watcher) watches(address string) bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { return n.address == address })
}

// ask asks every node for its head, all at once. It does not wait again for one that has hung.
func (w *Watcher) ask(lasting context.Context) {
	ctx, cancel := context.WithTimeout(lasting, w.config.Timeout)
	defer cancel()
	start := w.lineage.Start()
	var calls sync.WaitGroup
	for _, n := range w.nodes {
		n.spent -= n.spent / spentTurns
		if n.hung.Load() {
			n.answer, n.err = nil, errHung
			n.probe(lasting, w.config.Timeout)
			continue
		}
		calls.Go(func() {
			n.answer, n.err = n.Head(ctx, &api.HeadRequest{})
			if n.err != nil && ctx.Err() == nil {
				// A node that has halted on a fork gives no head. It shows the fork to a caller that names any block.
				n.answer, n.err = n.Head(ctx, &api.HeadRequest{Seen: [][]byte{ledger.Marshal(&start.Header)}})
			}
			n.hung.Store(n.err != nil && ctx.Err() != nil && lasting.Err() == nil)
			if n.membersDue <= w.turn || n.err != nil { // a released node gives no head either, and still knows its successors
				n.members, _ = n.Members(ctx, &api.MembersRequest{}) // it is asked again at the next turn
			}
		})
	}
	calls.Wait()
}

// probe finds out, in the background, whether a hung node answers again. A refusal is an answer too.
func (n *node) probe(ctx context.Context, timeout time.Duration) {
	if n.probing.Swap(true) {
		return
	}
	go func() {
		defer n.probing.Store(false)
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, err := n.Head(ctx, &api.HeadRequest{})
		n.hung.Store(err != nil && ctx.Err() != nil)
	}()
}

// check verifies the answers that are new, and compares them with the copy.
func (w *Watcher) check(ctx context.Context) {
	era := w.lineage.Latest()
	shown := w.verifyNew(ctx)
	if w.lineage.Latest() != era { // every head must be judged in the light of the recovery
		for _, n := range w.nodes {
			n.checked = ledger.Hash{}
		}
		shown = w.verifyNew(ctx)
	}
	givenUp := w.cutOverridden()
	for _, n := range w.nodes {
		for _, commit := range shown[n] {
			head := lastOf(commit)
			if head.Charter != n.charter {
				n.charter, n.membersDue = head.Charter, 0
			}
			w.keepLine(head.Charter)
			n.height = max(n.height, head.Height)
			n.differs = !w.insert(ctx, n, commit) || n.differs
		}
	}
	if givenUp != nil {
		w.raise(givenUp, &ledger.Commit{Proposals: []ledger.Proposal{*givenUp}})
	}
}

// verifyNew returns the commits of each node whose answer is new and valid.
func (w *Watcher) verifyNew(ctx context.Context) map[*node][]*ledger.Commit {
	shown := map[*node][]*ledger.Commit{}
	for _, n := range w.nodes {
		id := ledger.Hash(sha256.Sum256(slices.Concat(n.answer.GetCommit(), n.answer.GetExhibit())))
		if n.err != nil || id == n.checked {
			continue
		}
		shown[n], n.err = w.verify(ctx, n)
		if n.err == nil {
			n.checked, n.height, n.differs = id, 0, false
		}
	}
	return shown
}

// verify returns a node's head, or the commits by which it shows a fork.
func (w *Watcher) verify(ctx context.Context, n *node) ([]*ledger.Commit, error) {
	if exhibit := n.answer.GetExhibit(); len(exhibit) > 0 {
		commits, err := audit.ReadExhibit(w.lineage, exhibit)
		if errors.Is(err, ledger.ErrUnknownCharter) {
			w.learnLeftOut(ctx, n, exhibit)
			commits, err = audit.ReadExhibit(w.lineage, exhibit)
		}
		if err != nil || len(commits) > 0 {
			return commits, err
		}
	}
	commit := new(ledger.Commit)
	if err := ledger.Unmarshal(n.answer.GetCommit(), commit); err != nil {
		return nil, err
	}
	for i := range commit.Proposals {
		if err := w.learn(ctx, n, commit.Proposals[i].Charter); err != nil {
			return nil, err
		}
	}
	if err := w.lineage.CheckCommit(commit); err != nil {
		return nil, err
	}
	return []*ledger.Commit{commit}, nil
}

// followMembers watches every member that any node lists. It forgets an address only if that is silent, most acceptors
// have answered, and none lists it. So no one node can turn the watcher away from another.
func (w *Watcher) followMembers() {
	listed := map[string]bool{}
	for _, n := range w.nodes {
		if n.members != nil {
			n.lists, n.members, n.membersDue = w.addressesIn(n.members), nil, w.turn+membersEvery
			w.watch(n.lists)
		}
		for _, address := range n.lists {
			listed[address] = listed[address] || n.err == nil
		}
	}
	if !w.mostAcceptors(func(n *node) bool { return n.err == nil && len(n.lists) > 0 }) {
		w.watch(w.config.Addresses)
		return
	}
	w.nodes = slices.DeleteFunc(w.nodes, func(n *node) bool {
		gone := n.err != nil && !listed[n.address]
		if gone {
			n.Close()
		}
		return gone
	})
}

// addressesIn returns where the listed members that hold a log are. A new address must be signed by its member.
func (w *Watcher) addressesIn(list *api.MembersResponse) (addresses []string) {
	taken := map[ledger.Key]bool{}
	for _, m := range list.GetMembers() {
		var info ledger.NodeInfo
		if m.GetStanding() == api.Standing_STANDING_RELEASED || ledger.Unmarshal(m.GetNodeInfo(), &info) != nil {
			continue
		}
		known := w.watches(info.ClientAddress) || slices.Contains(w.config.Addresses, info.ClientAddress)
		if key := info.Enrolment.Key; !info.GatewayOnly && !taken[key] && (known || w.lineage.CheckNodeInfo(&info) == nil) {
			taken[key] = true
			addresses = append(addresses, info.ClientAddress)
		}
	}
	return addresses
}

// mostAcceptors reports whether a majority of the acceptors of the copy's head pass a test.
func (w *Watcher) mostAcceptors(test func(*node) bool) bool {
	if len(w.runs) == 0 {
		return false
	}
	charter := w.lineage.Charter(w.runs[len(w.runs)-1].high.Charter)
	if charter == nil {
		return false
	}
	passed := 0
	for _, seat := range charter.Acceptors {
		if slices.ContainsFunc(w.nodes, func(n *node) bool { return test(n) && n.Peer().Key == seat.Node }) {
			passed++
		}
	}
	return passed >= charter.Acceptors.Majority()
}

func encodeAddresses(nodes []*node) []byte {
	var text strings.Builder
	for _, n := range nodes {
		text.WriteString(n.address + "\n")
	}
	return []byte(text.String())
}
