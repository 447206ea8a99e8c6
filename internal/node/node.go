// Package node wires one member together: it gives the consensus core a clock,
// a disk and a network, and puts the gateway, the gatherer, the history, the relay, the fork detector
// and the server around it. It decides nothing about safety. Start at loop.go, which runs the core.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/cluster/budget"
	"example.com/kestrel/internal/cluster/forkdetector"
	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/cluster/relay"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/datapath/gather"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/frontend/barrier"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/internal/frontend/server"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/storage/custody"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/internal/storage/history"
	"example.com/kestrel/internal/storage/index"
	"example.com/kestrel/internal/storage/packstore"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

const (
	diskRetryEvery = 2 * time.Second
	greetEvery     = time.Second
)

// errDisk ends an incarnation. After a failed sync nothing is known of what the disk holds,
// so the node starts again under a new seat, as it would after a crash.
var errDisk = errors.New("the disk failed")

// A node is one incarnation of a member.
type node struct {
	machine Machine
	config  *config.Node
	log     *slog.Logger
	lineage *ledger.Lineage
	seat    ledger.Seat

	store        *store.Store
	packs        *packstore.Store
	network      *peer.Network
	history      *history.History
	index        *index.Index
	keeper       *custody.Keeper // nil if the log has no archive
	gateway      *gateway.Gateway
	waits        maker.Meter
	barriers     *barrier.Queue
	forkDetector *forkdetector.Detector
	relay        *relay.Relay
	gather       *gather.Gatherer
	guests       guestBudgets
	noisy        budget.Noisy
	shutOuts     budget.ShutOuts
	loop

	status   atomic.Pointer[paxos.Status]
	leader   atomic.Pointer[ledger.Seat] // the last one known, or nil
	wanted   atomic.Bool                 // a client has used the node since the loop last looked
	problems atomic.Int64                // how many of its own
	started  chan struct{}               // closed once frames may be handled
	done     <-chan struct{}
}

// Run runs a node until ctx ends. A leader hands over before it returns.
func Run(ctx context.Context, m Machine, c *config.Node, log *slog.Logger) error {
	for first := true; ; first = false {
		err := live(ctx, m, c, log)
		if err == nil || first && !errors.Is(err, errDisk) {
			return err
		}
		log.Error("not voting or serving until this is put right; it will then rejoin by itself", "err", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(diskRetryEvery):
		}
	}
}

// live runs one incarnation of the node: it opens the disk and the ports, and starts the core and the tasks around it.
func live(stop context.Context, m Machine, c *config.Node, log *slog.Logger) error {
	// The tasks go on after stop has ended, because they are needed to hand over the lead.
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	n := &node{
		machine: m, config: c, log: log, lineage: ledger.NewLineage(c.Genesis),
		seat: ledger.Seat{Node: c.Credentials.Key, Incarnation: enrol.NewIncarnation()},
		loop: newLoop(), guests: newGuestBudgets(), noisy: budget.Noisy{Logger: log}, started: make(chan struct{}), done: ctx.Done(),
	}

	if err := c.Credentials.Teach(n.lineage); err != nil {
		return err
	}
	durable, err := n.openStores()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", errDisk, err)
	} else if err != nil {
		return err
	}
	defer n.store.Close() // last, since it holds the folder's lock
	defer n.packs.Close()
	clients, err := m.Listen("tcp", c.ClientListen)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	defer clients.Close()
	n.network, err = peer.Listen(peer.Config{
		Listen: c.PeerListen, Advertise: c.PeerAdvertise, Credentials: c.Credentials, Log: n.lineage.ID(), Logger: log,
		Wanted: n.wants, Receive: n.receive, Dial: m.Dial, Barred: n.barred, Ended: func(node ledger.Key) { n.do(func() { n.core.NoteEnded(node) }) },
	})
	if err != nil {
		return err
	}
	defer n.network.Close()
	defer cancel() // first, so that receive returns

	if err := n.begin(durable); err != nil {
		return err
	}
	tasks.Go(func() error { defer cancel(); return n.run(ctx, stop) })
	n.startTasks(ctx, tasks, clients)
	return tasks.Wait()
}

// openStores opens both stores, or neither.
func (n *node) openStores() (durable *chain.Disk, err error) {
	o := store.Options{FS: n.machine.FS, Log: n.lineage.ID(), Logger: n.log, SegmentBytes: disk.SegmentBytesFor(n.config.RetainBytes)}
	if n.store, durable, err = store.Open(n.config.DataDir, o); err != nil {
		return nil, err
	}
	if n.packs, err = packstore.Open(n.config.DataDir, packstore.Options{FS: o.FS, Log: o.Log, Logger: o.Logger, SegmentBytes: o.SegmentBytes}); err != nil {
		return nil, errors.Join(err, n.store.Close())
	}
	return durable, nil
}

// startTasks starts all that runs beside the loop.
func (n *node) startTasks(ctx context.Context, tasks *errgroup.Group, clients net.Listener) {
	c, m := n.config, n.machine
	tasks.Go(func() error { n.barriers.Run(ctx); return nil })
	tasks.Go(func() error { n.relay.Run(ctx); return nil })
	tasks.Go(func() error { n.gather.Run(ctx); return nil })
	tasks.Go(func() error { n.shrink(ctx); return nil })
	tasks.Go(func() error { n.history.Run(ctx); return nil })
	if !c.GatewayOnly {
		tasks.Go(func() error { n.index.Run(ctx); return nil })
	}
	if n.keeper != nil {
		tasks.Go(func() error { n.keeper.Run(ctx); return nil })
	}
	tasks.Go(func() error { n.forkDetector.Run(ctx); return nil })
	tasks.Go(func() error { n.checkSelf(ctx); return nil })
	monitor := n.monitor()
	tasks.Go(n.loopbackTask(ctx, monitor))
	tasks.Go(func() error {
		return server.Serve(ctx, meteredListener{clients, n.gather.Served}, server.Config{
			Credentials: c.Credentials, Lineage: n.lineage, Gateway: n.gateway, Log: n.history, Index: n.index, Spare: n.gather.SpareOut, Barriers: n.barriers, Node: n, ForkDetector: n.forkDetector, Monitor: monitor, Logger: n.log,
			Rates: c.Rates, Noisy: &n.noisy, ShutOuts: &n.shutOuts,
			GatewayOnly: c.GatewayOnly, Dial: m.Dial, AddAnchor: n.history.AddAnchor, Archive: n.archiveStatus, Maker: n.makerConfig(),
			Evidence: func(w io.Writer) error {
				if _, err := w.Write(n.forkDetector.Compare(nil)); err != nil { // the other side of any fork
					return err
				}
				return store.ExportEvidence(c.DataDir, n.lineage.ID(), w)
			},
		})
	})
	for range serveWorkers {
		tasks.Go(func() error { n.serveFetches(ctx); return nil })
	}
	for _, seed := range c.Seeds {
		tasks.Go(func() error { n.greet(ctx, seed); return nil })
	}
}

// begin starts the core from the disk, and waits until the disk knows the new seat.
func (n *node) begin(durable *chain.Disk) (err error) {
	c := n.config
	nodeInfo := state.NodeInfo{
		Enrolment: *c.Credentials.Enrolment, PeerAddress: c.PeerAdvertise, ClientAddress: c.ClientAdvertise,
		Site: c.Site, Replica: c.Replica, GatewayOnly: c.GatewayOnly,
	}
	n.core = paxos.New(paxos.Config{
		Lineage: n.lineage, Key: c.Credentials.PrivateKey, NodeInfo: nodeInfo, Incarnation: n.seat.Incarnation,
		CheckpointBytes: int(c.RetainBytes / 4), ReplaceAfter: c.ReplaceAfter,
	}, durable, n.machine.Now())
	n.relay = n.newRelay(n.core.NodeInfo)
	n.publish()
	n.gather = n.newGatherer()

	past := history.Config{
		Store: n.store, Packs: n.packs, Lineage: n.lineage, Self: n.seat.Node, Status: n.status.Load, Parents: n.relay.Parents, Logger: n.log,
		Send: func(to ledger.Key, frame []byte) { n.sendFetched(to, peer.History, frame) },
		Fill: func(ctx context.Context, blocks []*ledger.Block) ([]*ledger.Block, error) {
			return n.gather.Fill(ctx, blocks)
		},
		RetainBytes: c.RetainBytes, RetainAge: c.RetainAge, Discard: c.Discard,
	}
	if err := n.openArchive(&past); err != nil {
		return err
	}
	n.history = history.New(past)
	if n.forkDetector, err = n.newForkDetector(); err != nil {
		return err
	}
	n.barriers = barrier.New(n.seat, n.sendBarrier)
	n.gateway = gateway.New(gateway.Config{Lineage: n.lineage, Log: n.history, Submit: n.Submit})
	n.index = n.newIndex()

	n.act(n.core.Effects())
	synced := make(chan struct{})
	n.store.Write(nil, func() { close(synced) })
	select {
	case err := <-n.store.Failed():
		return fmt.Errorf("%w: %w", errDisk, err)
	case <-synced:
	}
	n.log.Info("started", "node", c.Name, "seat", n.seat, "height", n.Status().Committed.Height, "knows_old_seats", durable.HardState != nil)
	close(n.started)
	return nil
}

// greet asks who is at a seed address whenever the node knows of no leader.
func (n *node) greet(ctx context.Context, address string) {
	for {
		if n.Status().Leader == (ledger.Seat{}) && !n.relay.News().InTouch {
			if key, err := n.network.Greet(ctx, address); err == nil {
				n.relay.Introduce(key)
				n.do(func() { n.core.Introduce(key) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(greetEvery):
		}
	}
}

// Status returns the core's view as of its last commit or chore.
func (n *node) Status() *paxos.Status { return n.status.Load() }

// Wake makes an idle node follow the log.
func (n *node) Wake() {
	if !n.config.Replica && !n.config.GatewayOnly { // they never idle
		n.wanted.Store(true)
	}
}

// Request hands an operator's request to the core, which passes it on.
func (n *node) Request(request *ledger.AdminRequest) {
	n.do(func() { n.step(n.seat.Node, &paxos.Request{AdminRequest: *request}) })
}

// sendBarrier passes a barrier to the leader.
func (n *node) sendBarrier(m *paxos.Barrier) {
	n.Wake()
	if leader := n.leader.Load(); leader != nil && n.send(paxos.Envelope{To: []ledger.Key{leader.Node}, Message: m}) {
		n.do(func() { n.step(n.seat.Node, m) })
	}
}

// Vouch passes an operator's word to the node's campaign, and says if that had no use for it.
func (n *node) Vouch(ctx context.Context, v ledger.Vouch) error {
	outcome := make(chan error, 1)
	n.wait(ctx, func() { outcome <- n.core.Vouch(v) })
	select {
	case err := <-outcome:
		if err == nil {
			n.log.Warn("an operator vouches for a disk", "operator", v.Operator.Name, "node", n.Status().Membership.NameOf(v.Seat.Node))
		}
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
