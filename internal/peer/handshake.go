package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

const (
	minHandshakeTimeout = 5 * time.Second // so that a connection that says nothing soon gives up its place
	maxHandshakeTimeout = 8 * minHandshakeTimeout
	maxHelloBytes       = 1 << 10

	// greeting stands for the lane in a hello that no frames will follow.
	greeting Lane = 255
)

type hello struct {
	version ledger.Protocol // the log's, as far as the sender knows; this program says [ledger.LeastLiveProtocol] at least
	log     ledger.Hash
	lane    Lane
	address string
}

func (h *hello) Code(c *ledger.Codec) {
	ledger.Byte(c, &h.version)
	h.log.Code(c)
	ledger.Byte(c, &h.lane)
	c.String(&h.address)
}

func (n *Network) hello(lane Lane) hello {
	return hello{version: max(n.config.Protocol(), ledger.LeastLiveProtocol), log: n.config.Log, lane: lane, address: n.config.Advertise}
}

// parseHello requires a hello from a node of the given log whose messages this program can read.
func parseHello(frame []byte, log ledger.Hash) (hello, error) {
	var h hello
	switch err := ledger.Unmarshal(frame, &h); {
	case h.version > ledger.LatestProtocol: // whether or not the rest makes sense
		return h, fmt.Errorf("by its word, %w", h.version.Check())
	case h.version < ledger.FirstProtocol:
		return h, fmt.Errorf("it speaks protocol version %d, and this node none below %d: upgrade it", h.version, ledger.FirstProtocol)
	case err != nil:
		return h, err
	case h.log != log:
		return h, fmt.Errorf("it belongs to log %v and this node to %v: give both the same genesis", h.log, log)
	case h.lane >= laneCount && h.lane != greeting:
		return h, fmt.Errorf("it asks for lane %d, which does not exist", uint8(h.lane))
	}
	return h, enrol.CheckAddress(h.address)
}

// checkFloor refuses an earlier program's node while this node's log, too, may be below [ledger.LeastLiveProtocol]. That peer would go by the old rules,
// which this program cannot. Once the log is known to be at that version, such a peer is only behind: its disk is empty, or it keeps no log.
func checkFloor(theirs, own ledger.Protocol) error {
	if max(theirs, own) < ledger.LeastLiveProtocol {
		return fmt.Errorf("it runs an earlier program at protocol version %d, and this one speaks none below %d. If that is the log's version, %s",
			theirs, ledger.LeastLiveProtocol, ledger.BelowTheFloor)
	}
	return nil
}

func newTLS(credentials *enrol.Credentials) (server, client *tls.Config) {
	server = credentials.ServerTLS()
	client = credentials.ClientTLS()
	server.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := enrol.IdentityOf(state.PeerCertificates[0])
		if err == nil && !id.Node {
			return fmt.Errorf("%s is not enrolled as a node: clients use the client port", id.Name)
		}
		return err
	}
	client.DynamicRecordSizingDisabled = true
	return server, client
}

func newHandshakeTimeout() *await.Timeout {
	return await.NewTimeout(minHandshakeTimeout, maxHandshakeTimeout)
}

// open shakes hands on a connection that this node has dialled.
func (n *Network) open(ctx context.Context, raw net.Conn, lane Lane, timeout *await.Timeout) (*conn, error) {
	c := n.newConn(raw, true)
	defer context.AfterFunc(ctx, c.close)()
	if _, err := n.shakeHands(c, lane, timeout); err != nil {
		c.close()
		return nil, err
	}
	n.remote(c.peer.Key).scoped.Store(c.peer.Scoped)
	if c.peer.Scoped && lane != greeting && !lane.forScoped() {
		c.close()
		return nil, fmt.Errorf("%s is scoped, and is sent no packs", c.peer.Name)
	}
	return c, nil
}

// shakeHands is the same at both ends. Each sends its hello before it judges
// the other's, so that both can say what is wrong.
func (n *Network) shakeHands(c *conn, lane Lane, timeout *await.Timeout) (hello, error) {
	ours := n.hello(lane)
	finish := timeout.Start(c.close)
	frame, err := c.swapHellos(ours)
	if err := finish(err); err != nil {
		return hello{}, err
	}
	theirs, err := parseHello(frame, ours.log)
	if err == nil {
		err = checkFloor(theirs.version, n.config.Protocol())
	}
	if err != nil {
		return hello{}, fmt.Errorf("node %s: %w", c.peer.Name, err)
	}
	return theirs, nil
}

func (c *conn) swapHellos(ours hello) ([]byte, error) {
	err := c.tls.Handshake()
	if err != nil {
		return nil, err
	}
	certificate := c.tls.ConnectionState().PeerCertificates[0]
	if c.peer, err = enrol.IdentityOf(certificate); err != nil {
		return nil, err
	}
	c.expiry.Store(time.AfterFunc(time.Until(certificate.NotAfter), c.close))
	c.socket.reads.Known()
	if err := c.writeHello(ledger.Marshal(&ours)); err != nil {
		return nil, err
	}
	return readSized(c.tls, maxHelloBytes)
}
