package archive

import (
	"context"
	"io"
	"net/http"

	"golang.org/x/time/rate"
)

// paceStepBytes is the most that passes between two waits. It takes under a millisecond of a fast link.
const paceStepBytes = 256 << 10

// A Pace bounds how fast some work sends to a bucket, and how fast it receives. An object that
// goes as fast as it can fills the link's queue, and takes a core, and the node's appends wait behind both.
type Pace struct{ out, in Wait }

// A Wait returns once so many more bytes may pass.
type Wait = func(ctx context.Context, bytes int) error

// NewPace returns a pace of so many bytes a second each way.
func NewPace(bytesPerSecond float64) *Pace {
	limit := rate.Limit(bytesPerSecond)
	return &Pace{out: rate.NewLimiter(limit, paceStepBytes).WaitN, in: rate.NewLimiter(limit, paceStepBytes).WaitN}
}

// ReadingPace returns a pace that holds back only what is received.
func ReadingPace(wait Wait) *Pace { return &Pace{in: wait} }

type paceKey struct{}

// Apply returns a context whose requests keep to the pace, all together. A nil pace holds nothing back.
func (p *Pace) Apply(ctx context.Context) context.Context {
	return context.WithValue(ctx, paceKey{}, p)
}

// pacedTransport holds each request to the pace of its context, if that has one.
type pacedTransport struct{ http.RoundTripper }

func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	pace, _ := ctx.Value(paceKey{}).(*Pace)
	if pace == nil {
		return t.RoundTripper.RoundTrip(request)
	}
	if request.ContentLength > 0 && pace.out != nil {
		request = request.Clone(ctx)
		request.Body = &pacedBody{ReadCloser: request.Body, ctx: ctx, wait: pace.out}
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = &pacedBody{ReadCloser: response.Body, ctx: ctx, wait: pace.in}
	}
	return response, err
}

// A pacedBody waits after each whole step, so a small object never waits behind a large one.
type pacedBody struct {
	io.ReadCloser
	ctx    context.Context
	wait   Wait
	passed int // since the last wait
}

func (b *pacedBody) Read(into []byte) (int, error) {
	if b.passed == paceStepBytes {
		if err := b.wait(b.ctx, b.passed); err != nil {
			return 0, err
		}
		b.passed = 0
	}
	n, err := b.ReadCloser.Read(into[:min(len(into), paceStepBytes-b.passed)])
	b.passed += n
	return n, err
}
