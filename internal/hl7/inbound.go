package hl7

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"hash/maphash"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/container"
	"example.com/kestrel/internal/peer/handshake"
	"example.com/kestrel/ledger"
)

const (
	// DefaultResendWindow is 23 hours of 120,000 appends a second, and half of what a node's index covers by default.
	DefaultResendWindow = 10_000_000_000

	maxConnections = 1024
	patientSlots   = 1 << 16
	maxChartIDs    = 256 // of 8 bytes each
	acceptBackoff  = 100 * time.Millisecond

	warnOfCrowdEvery = 10 * time.Second
)

// Inbound appends the messages that senders give it, as its client's hospital.
type Inbound struct {
	Client         *client.Client // a writer and a reader
	Authority      string         // the assigning authority of the PID-3 identifier that is the key; empty takes the first identifier
	IdentifierType string         // its identifier type code, such as NI; empty takes any
	ResendWindow   uint64         // the index must cover this many entries, and a control id may be used again after them
	Timeout        time.Duration  // for one message, after which the sender is asked to send it again; 0 is never
	AllowTraining  bool           // take training and test messages too
	RequireFinalCR bool           // refuse a message whose last segment is not terminated
	EndsWith       []string       // if any, a message whose last segment is not terminated is taken if, and only if, that segment has one of these names
	Metrics        *Metrics
	Logger         *slog.Logger
}

type server struct {
	Inbound
	index    keyIndex
	notes    bridge.Notes
	reach    bridge.Reach
	linker   bridge.Linker
	scoped   bool // the client's key is
	appendIf func(context.Context, order, ledger.Mark) (ledger.Position, error)
	entryAt  func(context.Context, ledger.Position) (*client.Entry, error) // verified
	linkAt   func(context.Context, ledger.Position) (*client.Link, error)  // nil if that entry is no link's
	restore  restore

	stop     context.CancelCauseFunc
	end      atomic.Uint64 // a length that the log has had
	appender *bridge.Appender
	seed     maphash.Seed
	slots    [patientSlots]slot
	kept     keptLookups
	senders  *senders
	crowded  rate.Sometimes // for the warnings of a full bridge
}

// Serve takes messages until ctx ends, or the client meets an error that no resend can cure. It closes the listener.
func (in Inbound) Serve(ctx context.Context, listener net.Listener) error {
	serving, stop := context.WithCancelCause(ctx)
	s := &server{Inbound: in, stop: stop, appender: bridge.NewAppender(in.Client, maxConnections*batchPatientsAtOnce), seed: maphash.MakeSeed()}
	s.index = in.Client
	s.linker.Log = bridge.Cluster{Client: in.Client, Appender: s.appender}
	s.notes = bridge.Notes{Log: s.linker.Log, Window: in.ResendWindow}
	s.scoped = in.Client != nil && in.Client.Scoped()
	s.reach.PositionAt = in.Client.PositionAt
	s.appendIf = s.appendByWriter
	s.entryAt = s.readEntry
	s.linkAt = s.readLinkAt
	s.restore.survived = func() ledger.Position { return in.Client.MostSurvived(0) }
	s.restore.eraBegins = in.Client.EraBegins
	s.restore.positionAt = in.Client.PositionAt
	for i := range s.slots {
		s.slots[i].lock = make(chan struct{}, 1)
	}
	context.AfterFunc(serving, func() { _ = listener.Close() })
	var connections sync.WaitGroup
	s.senders, s.crowded.Interval = newSenders(container.Files(2, maxConnections)), warnOfCrowdEvery
	strangers := handshake.New(container.Files(4, maxConnections), func(conn net.Conn) { _ = conn.Close() })
	for serving.Err() == nil {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			stop(err)
			break
		} else if err != nil {
			s.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		secure, isTLS := conn.(*tls.Conn)
		if isTLS {
			strangers.Enter(secure.NetConn())
		}
		connections.Go(func() {
			defer func() { _ = conn.Close() }()
			if isTLS && !s.admit(serving, secure, strangers) {
				return
			}
			s.serveSender(serving, conn)
		})
	}
	connections.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(serving)
}

// admit reports whether a stranger has shown a sender's certificate. Until then it takes none of the senders' room.
func (s *server) admit(ctx context.Context, conn *tls.Conn, strangers *handshake.Pending) bool {
	_ = conn.SetDeadline(time.Now().Add(frameTimeout))
	err := conn.HandshakeContext(ctx)
	stayed := strangers.Leave(conn.NetConn())
	if err != nil && stayed { // a flood of those that are turned out would fill the log
		s.Logger.Warn("the TLS handshake failed", "sender", conn.RemoteAddr().String(), "error", err)
	}
	return err == nil && stayed
}

// serveSender finds a connection a place, and answers its frames.
func (s *server) serveSender(ctx context.Context, conn net.Conn) {
	socket := conn
	if secure, ok := conn.(*tls.Conn); ok { // whose Close may wait to write
		socket = secure.NetConn()
	}
	place, closed := s.senders.enter(socket)
	if place == nil {
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		s.noteCrowd("new", host, "the bridge is full, and has refused a connection")
		return
	}
	defer s.senders.leave(place)
	if closed != nil {
		s.noteCrowd("idle", closed.host, "the bridge is full, and has closed an idle connection of the sender with the most: have it close those that it is done with")
	}
	s.Metrics.connections.Inc()
	defer s.Metrics.connections.Dec()
	s.converse(ctx, conn, place)
}

func (s *server) noteCrowd(which, host, warning string) {
	s.Metrics.closed.WithLabelValues(which).Inc()
	s.crowded.Do(func() { s.Logger.Warn(warning, "host", host, "limit", s.senders.room) })
}

// converse answers one connection's frames, one at a time and in order. A connection may be idle between frames until its place is needed.
func (s *server) converse(ctx context.Context, conn net.Conn, place *senderConn) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	logger := s.Logger.With("sender", conn.RemoteAddr().String())
	reply := func(text string) bool {
		_ = conn.SetDeadline(time.Now().Add(frameTimeout))
		return writeFrame(conn, text) == nil
	}
	var unsettled message // the segments of the last frame, if any of it got AR
	for r, first := bufio.NewReader(conn), true; ; first = false {
		_ = conn.SetDeadline(time.Time{})
		var payload []byte
		place.markIdle()
		broken := awaitFrame(r)
		place.markBusy()
		if broken == nil {
			payload, broken = readMessage(conn, r)
		}
		payload = bytes.TrimPrefix(payload, []byte(byteOrderMark))
		switch {
		case errors.Is(broken, errTooLarge):
			if !reply(s.ackBroken(logger, payload, broken, first)) || skipMessage(conn, r) != nil {
				return
			}
			continue
		case errors.Is(broken, errFraming):
			if reply(s.ackBroken(logger, payload, broken, first)) {
				hangUpGently(conn)
			}
			return
		case broken != nil:
			return
		case string(payload) == commitAck || string(payload) == commitNak: // of the last answer
			continue
		}
		if unsettled != nil && !unsettled.same(split(string(payload))) {
			// It may have been sent before the AR was read. Taken now, a cancellation would overtake its order.
			logger.Warn("hanging up, because the sender went on past a message that got AR")
			return
		}
		text, settled := s.answerFrame(ctx, logger, payload)
		if text == "" || !reply(text) {
			return
		}
		unsettled = nil
		if !settled {
			unsettled = split(string(payload))
		}
	}
}

// ackBroken answers a frame that could not be read whole. It may be a resend, so only a fault that every copy has gets AE.
func (s *server) ackBroken(logger *slog.Logger, head []byte, broken error, firstFrame bool) string {
	m, malformed := parse(head)
	switch {
	case errors.Is(malformed, errWide):
		return s.ack(logger, m, refuse(codeSegment, "%v", malformed))
	case errors.Is(broken, os.ErrDeadlineExceeded): // the network may be at fault
		return s.ack(logger, m, sendAgain(broken.Error()))
	case errors.Is(broken, errNoStart) && !firstFrame: // the text may be left over from the frame before
		return s.ack(logger, m, sendAgain(broken.Error()))
	}
	return s.ack(logger, m, refuse(codeSegment, "%v", broken))
}

// hangUpGently tells the sender that no more answers will come, and reads what it still sends, until the connection's deadline.
// Closing with bytes unread would reset the connection, and could lose the last answer.
func hangUpGently(conn net.Conn) {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_, _ = io.Copy(io.Discard, conn)
}

// answerFrame also reports whether every message of the frame has a final answer. With no text, the sender is to send the frame again.
func (s *server) answerFrame(ctx context.Context, logger *slog.Logger, payload []byte) (_ string, settled bool) {
	if len(payload) > maxMessageBytes {
		return s.ackBroken(logger, payload, errTooLarge, false), true
	}
	if isBatch(payload) {
		return s.answerBatch(ctx, logger, payload)
	}
	o, refusal := s.check(payload)
	var a answer
	if refusal == nil {
		a = s.settle(ctx, o)
	} else {
		a = s.answerUnfit(ctx, o.message, payload, *refusal)
	}
	return s.ack(logger, o.message, a), !a.unsettled()
}

// ack counts an answer, and returns its acknowledgement.
func (s *server) ack(logger *slog.Logger, m message, a answer) string {
	s.Metrics.answers.WithLabelValues(a.status).Inc()
	if a.status == "AE" && (m.isMerge() || len(m.segments("MRG")) > 0) {
		s.Metrics.merges.Inc()
	}
	if a.status != "AA" {
		logger.Warn("a message was not accepted", "status", a.status, "why", a.text)
	}
	return m.ack(a)
}

// stopsBridge reports whether no resend can cure an error.
func stopsBridge(err error) bool {
	return bridge.ClientEnded(err) || errors.Is(err, client.ErrDenied)
}

// settle answers an order, with AR if its outcome is unknown.
func (s *server) settle(ctx context.Context, o order) answer {
	a, err := s.take(ctx, o)
	if err != nil {
		return s.answerError(err)
	}
	return a
}

// answerError asks for the message again, and stops the bridge if that cannot help.
func (s *server) answerError(err error) answer {
	why := bridge.WhyUnanswered(s.Client)
	switch {
	case errors.Is(err, client.ErrIncomplete), errors.Is(err, errFalseDigest):
		why = err.Error()
	case stopsBridge(err):
		s.stop(err)
		why = "the bridge has stopped"
	case errors.Is(err, errPartlyRead):
		why = errPartlyRead.Error()
	case errors.Is(err, errUnconfirmed):
		why = errUnconfirmed.Error()
	case errors.Is(err, errLaterUnread):
		why = errLaterUnread.Error()
	case errors.Is(err, errOldDigests):
		why = errOldDigests.Error()
	case errors.Is(err, errEchoUnread):
		why = errEchoUnread.Error()
	case errors.Is(err, errUnread):
		why = errUnread.Error()
	}
	return sendAgain(why)
}
