package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/ledger"
)

// This file is the way from the node's maker to its homes: other acceptors, and the node's own gateway.

func (s *server) newMaker(config *Config) *maker.Maker {
	c := config.Maker
	c.Log, c.Signer, c.Key = s.lineage.ID(), *s.credentials.Signer(), s.credentials.PrivateKey
	c.Homes = s.homes
	c.Dial = func(ctx context.Context, home maker.Contact) maker.Conn {
		if home.Local {
			return s.gateway.Local(s.host(), s.credentials.Hospital)
		}
		return remoteHome{s, dialHome(ctx, config, home.Address)}
	}
	c.Recovery = s.lineage.Recovery
	return maker.New(c)
}

// homes lists the acceptors that the membership wants, and those that are still in office.
func (s *server) homes() (homes []maker.Contact) {
	status := s.node.Status()
	add := func(key ledger.Key, address string) {
		home := maker.Contact{Address: address, Local: key == status.Seat.Node && !s.gatewayOnly}
		if !s.forkDetector.Barred(key) && !slices.Contains(homes, home) {
			homes = append(homes, home)
		}
	}
	for _, contact := range s.node.Acceptors() {
		add(contact.Key, contact.ClientAddress)
	}
	for _, key := range status.Charter.Acceptors.Nodes() {
		if m := status.Membership.Member(key); m != nil && !s.gatewayOnly {
			add(key, m.ClientAddress)
		}
	}
	return homes
}

// dialHome returns a client whose sockets are closed when ctx ends. Only closing them frees a stream whose home has stopped reading.
func dialHome(ctx context.Context, config *Config, address string) api.LogClient {
	transport := newTransport(config)
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		conn, err := config.Dial(ctx, address)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = conn.Close() })
		}
		return conn, err
	}
	return api.NewLogClient(&http.Client{Transport: transport}, "https://"+address,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(api.MaxResponseBytes))
}

type remoteHome struct {
	server *server
	api.LogClient
}

func (h remoteHome) Open(ctx context.Context) (maker.PackStream, error) {
	return maker.OpenStream(ctx, h)
}

// Check may meet a charter before the relay has brought it, so it asks the home.
func (h remoteHome) Check(ctx context.Context, commit *ledger.Commit) error {
	s, last := h.server, &commit.Proposals[len(commit.Proposals)-1]
	var charters []*ledger.Charter
	for after := s.node.Status().Charter.Round; s.lineage.Charter(last.Charter) == nil; {
		page, err := h.Lineage(ctx, &api.LineageRequest{Charter: last.Charter[:], After: ledger.Marshal(&after)})
		if err != nil {
			return fmt.Errorf("fetching the lineage: %w", err)
		}
		// A charter is kept only once a later one or the commit names it, so the last of a page waits for the next.
		charters = charters[max(0, len(charters)-1):]
		for _, encoded := range page.GetCharters() {
			c := new(ledger.Charter)
			if ledger.Unmarshal(encoded, c) != nil || !after.Less(c.Round) {
				return errors.New("it sent a bad lineage")
			}
			charters, after = append(charters, c), c.Round
		}
		if err := s.node.Learn(ctx, charters, commit.Proposals); err != nil {
			return err
		}
		if !page.GetMore() || len(page.GetCharters()) == 0 {
			break
		}
	}
	return s.lineage.CheckCommit(commit)
}
