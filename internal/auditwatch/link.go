package auditwatch

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/ranges"
)

// silenceTimeout bounds a handshake, and the wait for the answer to a ping.
const silenceTimeout = 10 * time.Second

// apiLink is a [Link] over the client API. The Go client will not do: it shuns convicted nodes, and ends at a fork.
type apiLink struct {
	api.LogClient
	transport  *http.Transport
	pin        dial.Pin
	endLookups context.CancelFunc
}

// NewLink returns a link that connects when it is used. It asks for the credentials at each connection, so renewed ones need no restart.
func NewLink(address string, credentials func() (*enrol.Credentials, error)) Link {
	life, end := context.WithCancel(context.Background())
	l := &apiLink{endLookups: end}
	l.transport = &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			ours, err := credentials()
			if err != nil {
				return nil, err
			}
			config := l.pin.TLS(ours.ClientTLS())
			config.NextProtos = []string{"h2"}
			return dial.TLS(ctx, dial.Dialer{Life: life, Timeout: silenceTimeout}.Dial, address, config, silenceTimeout)
		},
		IdleConnTimeout: api.IdleTimeout,
		Protocols:       new(http.Protocols),
		HTTP2:           &http.HTTP2Config{SendPingTimeout: silenceTimeout, PingTimeout: silenceTimeout},
	}
	l.transport.Protocols.SetHTTP2(true)
	l.LogClient = api.NewLogClient(&http.Client{Transport: l.transport}, "https://"+address,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(api.MaxResponseBytes), api.WithWeighedAnswers())
	return l
}

func (l *apiLink) Peer() enrol.Identity { return *cmp.Or(l.pin.Peer(), new(enrol.Identity)) }

func (l *apiLink) Close() {
	l.endLookups()
	l.transport.CloseIdleConnections()
}

func (l *apiLink) Evidence(ctx context.Context, heights ranges.Range, each func(audit.Record) error) error {
	part := &api.EvidencePart{Heights: []*api.HeightRun{{Low: uint64(heights.Low), High: uint64(heights.High)}}}
	call, err := l.LogClient.Evidence(ctx, &api.EvidenceRequest{Part: part})
	if err != nil {
		return err
	}
	defer call.Close() //nolint:errcheck // the stream is over
	in := &evidenceReader{call: call}
	_, err = audit.ReadBundle(in, func(r audit.Record) {
		if in.stop == nil {
			in.stop = each(r)
		}
	})
	return cmp.Or(in.stop, err)
}

// An evidenceReader joins the messages of a call into one bundle. It fails once stop is set.
type evidenceReader struct {
	call   *connect.ServerStreamForClient[api.EvidenceResponse]
	unread []byte
	stop   error
}

func (r *evidenceReader) Read(p []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.stop != nil || !r.call.Receive() {
			return 0, cmp.Or(r.stop, r.call.Err(), io.EOF)
		}
		r.unread = r.call.Msg().GetBundle()
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
