package ask_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/await"
)

func TestACallIsWorkingJustWhileItsNodeSaysSo(t *testing.T) {
	speaking, hush := context.WithCancel(t.Context())
	defer hush()
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for await.Sleep(speaking, 10*time.Millisecond) {
			w.WriteHeader(http.StatusProcessing)
		}
		<-r.Context().Done()
	}))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()

	h := ask.NewHedged[int, bool]()
	defer h.End()
	h.Try(t.Context(), 0, func(ctx context.Context) (bool, error) {
		request, err := http.NewRequestWithContext(ask.HearWorking(ctx), http.MethodGet, node.URL, nil)
		if err != nil {
			return false, err
		}
		response, err := node.Client().Do(request)
		if err != nil {
			return false, err
		}
		return true, response.Body.Close()
	})
	for _, want := range []bool{true, false} {
		for began := time.Now(); h.Working() != want; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("Working is never %v", want)
			}
		}
		hush()
	}
}
