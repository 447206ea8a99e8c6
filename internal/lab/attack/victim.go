package attack

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

const (
	forgedOrder = "morphine 100 mg"
	// forgeryTime is how long a forgery is given to be committed.
	forgeryTime = 300 * time.Millisecond
)

// A victim is a system of the first hospital that has placed an order, and is about to cancel it.
type victim struct {
	scene   *Scene
	client  *client.Client
	writer  *client.Writer
	order   *ledger.Receipt
	forgery ledger.Entry // in the victim's name, under the sequence number of the cancellation
	packs   uint64       // forged so far
}

func newVictim(ctx context.Context, s *Scene) (v *victim, err error) {
	v = &victim{scene: s}
	if v.client, err = s.Dial(ctx, bench.HospitalName(0), client.Options{}); err != nil {
		return nil, err
	}
	if v.writer, err = v.client.NewWriter(ctx); err != nil {
		return nil, err
	}
	if v.order, err = v.writer.Append(ctx, "patient 7", []byte("morphine 10 mg")); err != nil {
		return nil, err
	}
	v.forgery = v.order.Entry
	v.forgery.Sequence, v.forgery.Payload = 2, []byte(forgedOrder)
	return v, nil
}

// forge returns a pack of the forgery, which the attacker signs under the given enrolment.
func (v *victim) forge(attacker *enrol.Credentials, signer ledger.Enrolment) (*ledger.Pack, error) {
	v.packs++
	log, head := v.client.Genesis().ID(), v.order.Commit.Certificate.Tip.Height
	header := ledger.PackHeader{Signer: v.order.Pack.Signer, Run: v.packs, Number: 1, Last: head + ledger.PackWindow}
	p, _, err := pack.Make(log, attacker.PrivateKey, header, [][]byte{ledger.Marshal(&v.forgery)}, nil)
	if err == nil {
		p.Signer = signer
		p.PackHeader = p.Sign(log, attacker.PrivateKey)
	}
	return p, err
}

// check has the victim cancel its order, and looks for the forgery in the log.
func (v *victim) check(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	if _, err := v.writer.Append(ctx, "patient 7", []byte("cancel the morphine")); err != nil {
		v.scene.Harm("the true cancellation is refused: %v", err)
	}
	for e, err := range v.client.Read(ctx, client.Query{From: v.order.Position, Fresh: true}) {
		if err != nil {
			v.scene.Harm("the log cannot be read: %v", err)
		} else if string(e.Payload) == forgedOrder && e.Origin == v.forgery.Origin && e.System == v.forgery.System {
			v.scene.Harm("position %d holds %q from %s of %s, which never sent it", e.Position, e.Payload, e.System, e.Origin)
		}
	}
}

// A rawCaller makes calls of the bare API at one node. If it has a certificate to show, it says that it passes on that client's calls.
type rawCaller struct {
	transport *http.Transport
	shows     []byte
}

func (s *Scene) rawAPI(name string, config *tls.Config, shows []byte) (*rawNode, error) {
	node, err := s.Node(name)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	s.Cleanup(transport.CloseIdleConnections)
	caller := rawCaller{transport, shows}
	return &rawNode{api.NewLogClient(caller, node.ClientURL), caller, strings.TrimPrefix(node.ClientURL, "https://")}, nil
}

// A rawNode is the bare API of one node.
type rawNode struct {
	api.LogClient
	caller  rawCaller
	address string
}

func (n *rawNode) openPacks(ctx context.Context) (*packstream.Client, error) {
	header := http.Header{}
	n.caller.show(header)
	return packstream.Open(ctx, n.caller.transport, n.address, header)
}

// wholePack asks one node to do all that a pack needs.
func wholePack(p *ledger.Pack) *api.PackStreamRequest {
	return &api.PackStreamRequest{Header: ledger.Marshal(&p.PackHeader), Summary: p.Summary, Body: p.Body, Offer: true, Forward: true}
}

func (c rawCaller) show(header http.Header) {
	if c.shows != nil {
		header.Set("Kestrel-Client", base64.StdEncoding.EncodeToString(c.shows))
	}
}

func (c rawCaller) Do(r *http.Request) (*http.Response, error) {
	c.show(r.Header)
	return c.transport.RoundTrip(r)
}

// sendPack offers a pack to a node, and returns how the node ended the stream.
func sendPack(ctx context.Context, node *rawNode, p *ledger.Pack) error {
	ctx, cancel := context.WithTimeout(ctx, forgeryTime)
	defer cancel()
	stream, err := node.openPacks(ctx)
	if err == nil {
		err = stream.Send(wholePack(p))
	}
	for err == nil {
		_, err = stream.Receive()
	}
	return err
}
