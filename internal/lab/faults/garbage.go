package faults

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/ledger"
)

const (
	garbageTimeout = 200 * time.Millisecond // for one connection or request
	garbagePause   = 5 * time.Millisecond   // between rounds, to leave the machine some time for the cluster
	maxIdleSockets = 64
	maxPackFrames  = 4 // on one stream
)

// Garbage sends nonsense to a node's peer, client and metrics ports until ctx ends:
// raw bytes and silent connections; bytes over TLS with a client's or a node's valid
// credentials; requests to every call of the API; frames down a pack stream, with a writer's key;
// and frames of every topic, from enrolled nodes that are not members.
// None of it can append an entry or change the
// members. It returns how many pieces it sent. The node need not be running.
func (c *Cluster) Garbage(ctx context.Context, seed uint64, name string) (sent int, err error) {
	v, err := c.newVandal(seed, name)
	if err != nil {
		return 0, err
	}
	defer v.close()
	for ; ctx.Err() == nil; time.Sleep(garbagePause) {
		for _, address := range []string{v.target.PeerListen, v.target.ClientListen, v.target.MetricsListen} {
			v.scribble(ctx, address, pick(v.random, nil, nil, v.reader.ClientTLS(), v.node.ClientTLS()))
		}
		v.request(ctx)
		sent += v.sendPacks(ctx)
		core := pick(v.random, peer.Control, peer.Blocks, peer.Copies, peer.History, peer.Gossip)
		data := pick(v.random, peer.Relay, peer.Bodies, peer.Fetched, peer.Asks, peer.OldBodies, peer.Attestations)
		v.networks[placeOnLane(core)].Send(v.target.Credentials.Key, core, v.nonsense())
		v.networks[placeOnLane(data)].Send(v.target.Credentials.Key, data, v.nonsense())
		sent += 6
	}
	return sent, nil
}

// A vandal is one source of garbage.
type vandal struct {
	random       *rand.Rand
	target       *config.Node
	reader, node *enrol.Credentials
	writer       *enrol.Credentials
	networks     []*peer.Network // each of another key, by placeOnLane
	http         *http.Transport
	idle         []net.Conn
}

func (c *Cluster) newVandal(seed uint64, name string) (v *vandal, err error) {
	node, err := c.Node(name)
	if err != nil {
		return nil, err
	}
	v = &vandal{random: newRandom(seed)}
	if v.target, err = config.Load(node.Config); err != nil {
		return nil, err
	}
	consortium, err := setup.Open(c.path("consortium"))
	if err != nil {
		return nil, err
	}
	var readerErr, writerErr, nodeErr error
	v.writer, writerErr = enrolVandal(consortium.Authority(), enrol.Identity{Writer: true})
	v.reader, readerErr = enrolVandal(consortium.Authority(), enrol.Identity{Reader: true})
	v.node, nodeErr = enrolVandal(consortium.Authority(), enrol.Identity{Node: true})
	if err := errors.Join(readerErr, writerErr, nodeErr); err != nil {
		return nil, err
	}
	v.http = &http.Transport{TLSClientConfig: v.reader.ClientTLS(), ForceAttemptHTTP2: seed%2 == 0}
	for topic := peer.Control; topic <= peer.Attestations; topic++ {
		if placeOnLane(topic) < len(v.networks) {
			continue
		}
		if err := v.addNetwork(consortium.Authority()); err != nil {
			v.close()
			return nil, err
		}
	}
	return v, nil
}

// placeOnLane counts the earlier topics on a topic's lane. Nonsense closes its connection for a while,
// so topics that shared a connection would have little of theirs arrive.
func placeOnLane(topic peer.Topic) (place int) {
	for earlier := range topic {
		if earlier.Lane() == topic.Lane() {
			place++
		}
	}
	return place
}

// addNetwork gives the vandal connections of one more key. The first is its own node's.
func (v *vandal) addNetwork(authority *enrol.Authority) (err error) {
	credentials := v.node
	if len(v.networks) > 0 {
		credentials, err = enrolVandal(authority, enrol.Identity{Node: true})
		if err != nil {
			return err
		}
	}
	network, err := peer.Listen(peer.Config{
		Listen: "127.0.0.1:0", Credentials: credentials, Log: ledger.NewLineage(v.target.Genesis).ID(), Logger: slog.New(slog.DiscardHandler),
		Receive: func(ledger.Key, peer.Topic, []byte) error { return nil },
	})
	if err != nil {
		return err
	}
	network.Learn(v.target.Credentials.Key, v.target.PeerListen)
	v.networks = append(v.networks, network)
	return nil
}

func enrolVandal(authority *enrol.Authority, id enrol.Identity) (*enrol.Credentials, error) {
	key := enrol.NewKey()
	id.Name, id.Hospital, id.Key = "vandal", "vandals", ledger.KeyOf(key)
	grant, err := authority.Issue(id, "127.0.0.1")
	if err != nil {
		return nil, err
	}
	return enrol.NewCredentials(key, *grant)
}

func (v *vandal) close() {
	for _, conn := range v.idle {
		_ = conn.Close()
	}
	v.http.CloseIdleConnections()
	for _, network := range v.networks {
		_ = network.Close()
	}
}

// scribble ignores failures, as all of a vandal's work does: being hung up on is the point.
func (v *vandal) scribble(ctx context.Context, address string, secure *tls.Config) {
	conn, err := (&net.Dialer{Timeout: garbageTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	if len(v.idle) < maxIdleSockets && v.random.IntN(4) == 0 {
		v.idle = append(v.idle, conn)
		return
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(garbageTimeout))
	var w io.Writer = conn
	if secure != nil {
		w = tls.Client(conn, secure)
	}
	opening := pick(v.random, "", "\x16\x03\x01", "\xff\xff\xff\xff", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "POST / HTTP/1.1\r\n")
	_, _ = w.Write(append([]byte(opening), v.nonsense()...))
}

func (v *vandal) request(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, garbageTimeout)
	defer cancel()
	procedure := pick(v.random,
		api.LogAppendProcedure, api.LogAppendStreamProcedure, api.LogReadProcedure, api.LogReadPageProcedure, api.LogReceiptProcedure,
		api.LogHeadProcedure, api.LogLineageProcedure, api.LogEvidenceProcedure, api.LogMembersProcedure, api.LogStatusProcedure,
		api.LogAppendBatchProcedure, api.LogLastSequenceProcedure, packstream.Path, api.LogTraceProcedure, api.LogLookupProcedure,
		api.AdminSubmitProcedure, api.AdminActionsProcedure, api.AdminVouchProcedure)
	kind, body := pick(v.random, "json", "proto", "grpc", "connect+proto"), pick(v.random, v.nonsense(), v.numbers())
	if kind == "grpc" || kind == "connect+proto" {
		length := pick(v.random, uint32(len(body)), uint32(len(body)), v.random.Uint32())
		body = append(binary.BigEndian.AppendUint32([]byte{0}, length), body...)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+v.target.ClientListen+procedure, bytes.NewReader(body))
	if err != nil {
		return
	}
	request.Header.Set("Content-Type", "application/"+kind)
	if response, err := v.http.RoundTrip(request); err == nil {
		_ = response.Body.Close()
	}
}

// sendPacks opens a pack stream, and returns how many frames it sent down it.
func (v *vandal) sendPacks(ctx context.Context) (sent int) {
	ctx, cancel := context.WithTimeout(ctx, garbageTimeout)
	defer cancel()
	stream, err := packstream.Open(ctx, &http.Transport{TLSClientConfig: v.writer.ClientTLS()}, v.target.ClientListen, nil)
	if err != nil {
		return 0
	}
	greeting, err := stream.Receive()
	if err != nil {
		return 0
	}
	for range 1 + v.random.IntN(maxPackFrames) {
		if stream.Send(v.packRequest(ledger.Height(greeting.GetHeight()))) == nil {
			sent++
		}
	}
	_, _ = stream.Receive() // so that the node reads the frames before the stream closes
	return sent
}

// packRequest is a true pack with some of its parts spoiled. The body never is true, so no block can list the pack.
func (v *vandal) packRequest(height ledger.Height) *api.PackStreamRequest {
	signer := *v.writer.Signer()
	entry := ledger.Entry{Origin: signer.Hospital, System: signer.Name, Writer: "vandal", Sequence: 1, Payload: v.nonsense()}
	header := ledger.PackHeader{Signer: signer, Run: v.extreme(), Number: v.extreme(), Last: pick(v.random, height+100, height+100, ledger.Height(v.extreme()))}
	p, _, err := pack.Make(v.target.Genesis.ID(), v.writer.PrivateKey, header, [][]byte{ledger.Marshal(&entry)}, nil)
	if err != nil {
		return &api.PackStreamRequest{Header: v.nonsense()}
	}
	encoded := ledger.Marshal(&p.PackHeader)
	return &api.PackStreamRequest{
		Header:  pick(v.random, encoded, encoded, encoded, v.spoiled(encoded), v.nonsense(), nil),
		Summary: pick(v.random, p.Summary, p.Summary, p.Summary, v.spoiled(p.Summary), v.nonsense(), nil),
		Body:    pick(v.random, nil, v.spoiled(p.Body), v.nonsense()),
		Offer:   pick(v.random, true, false),
		Forward: pick(v.random, true, false),
		Except:  pick(v.random, nil, [][]byte{v.nonsense(), v.target.Credentials.Key[:]}),
		Probe:   pick(v.random, 0, v.extreme()),
	}
}

// spoiled returns a copy with one bit flipped.
func (v *vandal) spoiled(data []byte) []byte {
	data = bytes.Clone(data)
	data[v.random.IntN(len(data))] ^= 1 << v.random.IntN(8)
	return data
}

func (v *vandal) extreme() uint64 { return pick[uint64](v.random, 0, 1, 1<<31, 1<<63, 1<<64-1) }

// nonsense is often short and mostly zeros after a small first byte, because that
// gets further into a decoder than noise does.
func (v *vandal) nonsense() []byte {
	data := make([]byte, 1+v.random.IntN(pick(v.random, 32, 256, 256, 64<<10)))
	for range pick(v.random, 0, 1, 3, len(data)) {
		data[v.random.IntN(len(data))] = byte(v.random.Uint32())
	}
	data[0] = byte(v.random.IntN(16))
	return data
}

// numbers is a well-formed protobuf message whose first fields hold extreme values.
func (v *vandal) numbers() (message []byte) {
	for field := range byte(v.random.IntN(5)) {
		message = binary.AppendUvarint(append(message, (field+1)<<3), v.extreme())
	}
	return message
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
