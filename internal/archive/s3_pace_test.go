package archive

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// echo answers each request with its own body, at once.
type echo struct{}

func (echo) RoundTrip(request *http.Request) (*http.Response, error) {
	sent, err := io.ReadAll(request.Body)
	return &http.Response{Body: io.NopCloser(bytes.NewReader(sent))}, err
}

func timeEcho(ctx context.Context, t *testing.T, size int) time.Duration {
	began, sent := time.Now(), bytes.Repeat([]byte("5 mg "), size/5)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, "/object", bytes.NewReader(sent))
	response, err := pacedTransport{echo{}}.RoundTrip(request)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came back of %d: %v", len(got), len(sent), err)
	}
	return time.Since(began)
}

func TestAPaceHoldsBackOnlyItsOwnLargeObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced := NewPace(8 << 20).Apply(t.Context())
		var large sync.WaitGroup
		defer large.Wait()
		for range 2 {
			large.Go(func() {
				if took := timeEcho(paced, t, 8<<20); took < 3500*time.Millisecond || took > 4*time.Second {
					t.Errorf("two objects that need a second each way took %v", took)
				}
			})
		}
		time.Sleep(time.Second)
		if took := timeEcho(paced, t, 100<<10) + timeEcho(t.Context(), t, 8<<20); took > 0 {
			t.Errorf("a small object, and another reader's, took %v", took)
		}
	})
}
