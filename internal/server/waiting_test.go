package server_test

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/server"
)

// HTTP/2 takes in a request's body while the call waits out its key's debt. Those bodies were once not counted.
func TestTheBodiesOfCallsThatWaitAreLimited(t *testing.T) {
	n := start(t, func(c *server.Config) { c.Rates.AppendBytes = 1 }) // so each call waits a quarter of an hour
	credentials := n.as(enrol.Identity{Writer: true}, true).credentials
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	body := make([]byte, api.MaxRequestBytes)
	tooMany := int(server.HospitalBodyBytes/2)/len(body) + 2
	statuses := make(chan int, tooMany)
	for range tooMany {
		c := n.with(credentials, true)
		calls.Go(func() {
			status := 0
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, n.url+api.LogAppendProcedure, bytes.NewReader(body)) // the URL is sound
			request.Header.Set("Content-Type", "application/proto")
			if response, err := c.http.Do(request); err == nil {
				status = response.StatusCode
				_ = response.Body.Close()
			}
			statuses <- status
		})
	}
	for range tooMany {
		if <-statuses == http.StatusTooManyRequests {
			return
		}
	}
	t.Error("every call waited, with its body")
}
