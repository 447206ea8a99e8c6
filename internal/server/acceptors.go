package server

import (
	"context"
	"net"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/ledger"
)

// This file is the way from the node's packer to the acceptors, which may include the node's own holder.

func (s *appendServer) newPacker(config *Config) *packer.Packer {
	c := config.Packer
	c.Log = s.lineage.ID()
	c.Signer = *s.credentials.Signer()
	c.Key = s.credentials.PrivateKey
	c.Acceptors = s.acceptors
	c.Dial = func(ctx context.Context, to packer.Contact) packer.Conn {
		if to.Local {
			return ownAcceptor{s.holder.Local(s.freshness.passBarrier, s.credentials.Hospital), s.commits}
		}
		return s.commits.dialAcceptor(ctx, config, to)
	}
	c.OneWordWillDo = s.oneHospitalVotes
	c.Sync = func() error { return s.commits.keptFolder.Append(context.Background()) }
	if s.light != nil {
		c.Advance, c.Milestone = nil, s.light.Milestone
		c.Judge = &markJudge{host: s.host, commits: s.commits, freshness: s.freshness, recent: config.Recent, asking: semaphore.NewWeighted(maxMarksAsked)}
		c.Made = s.light.NoteMade
		c.Listed = func(l *packer.Listed) {
			s.light.NoteOwn(&l.Commit.Proposals[0].Header, l.First, (&ledger.Listing{Pack: ledger.Pack{PackHeader: l.Pack.PackHeader}, Skips: l.Pack.Skips}).Taken())
		}
	}
	c.Recovery = s.lineage.Recovery
	return packer.New(c)
}

// acceptors lists the acceptors that the membership wants, and those that are still in office.
func (s *appendServer) acceptors() (contacts []packer.Contact) {
	status := s.node.Status()
	add := func(key ledger.Key, address string) {
		contact := packer.Contact{Key: key, Address: address, Local: key == status.Seat.Node && !s.gatewayOnly}
		if address != "" && !s.upstream.barred(key) && !slices.Contains(contacts, contact) {
			contacts = append(contacts, contact)
		}
	}
	wanted := follow.Contacts(status.Membership)
	if s.gatewayOnly {
		wanted = s.node.Acceptors()
	}
	for _, contact := range wanted {
		add(contact.Key, contact.ClientAddress)
	}
	for _, key := range status.Charter.Acceptors.Nodes() {
		if m := status.Membership.Member(key); m != nil && !s.gatewayOnly {
			add(key, m.ClientAddress)
		}
	}
	return contacts
}

// dialAcceptor returns a connection whose sockets are closed when ctx ends. Only closing them frees a stream whose node has stopped reading.
// It notes the hospital whose node answers first, and lets no other's answer after that.
func (s *commitKeeper) dialAcceptor(ctx context.Context, config *Config, to packer.Contact) remoteAcceptor {
	address := to.Address
	pin := config.pin(to.Key)
	pin.OneHospital = true
	transport := pinnedTransport(config, pin)
	guarded := transport.DialContext
	transport.DialContext = func(_ context.Context, network, _ string) (net.Conn, error) {
		conn, err := guarded(ctx, network, address)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = conn.Close() })
		}
		return conn, err
	}
	client := api.NewLogClient(&http.Client{Transport: ask.Transport{RoundTripper: transport}}, "https://"+address,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(api.MaxResponseBytes), api.WithWeighedAnswers())
	return remoteAcceptor{s, client, pin, transport, address}
}

// An ownAcceptor is the node's own holder, whose commits are true but may not be synced yet.
type ownAcceptor struct {
	packer.Conn
	server *commitKeeper
}

func (a ownAcceptor) Check(_ context.Context, commit *ledger.Commit) error {
	return a.server.holdJudged(kept.Last(commit)) // see [packer.Config.Sync]
}

type remoteAcceptor struct {
	server *commitKeeper
	api.LogClient
	pin       *dial.Pin
	transport *http.Transport
	address   string
}

func (h remoteAcceptor) Hospital() string { return h.pin.Peer().Hospital }

func (h remoteAcceptor) Open(ctx context.Context) (packer.PackStream, error) {
	return packstream.Open(ctx, h.transport, h.address, nil)
}

func (h remoteAcceptor) Learn(ctx context.Context, charter *ledger.Charter, commit *ledger.Commit) {
	if h.server.lineage.Charter(charter.Hash()) == nil {
		_ = h.server.node.Learn(ctx, []*ledger.Charter{charter}, commit.Proposals) // Check then fetches what it lacks
	}
}

func (h remoteAcceptor) Check(ctx context.Context, commit *ledger.Commit) error {
	return h.server.holdFrom(ctx, h, commit) // see [packer.Config.Sync]
}
