package server_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
)

func TestWhatDoesNotExistIsNotCalledForbidden(t *testing.T) {
	c := start(t).as(enrol.Identity{Writer: true}, true)
	for method, want := range map[string]connect.Code{
		"/grpc.health.v1.Health/Watch": connect.CodeUnimplemented,
		"/kestrel.v1.Log/Erase":        connect.CodeUnimplemented,
		"/kestrel.v1.Admin/Erase":      connect.CodeUnimplemented,
		api.AdminActionsProcedure:      connect.CodePermissionDenied,
		api.LogReadPageProcedure:       connect.CodePermissionDenied,
	} {
		client := connect.NewClient[api.HeadRequest, api.HeadResponse](c.http, c.url+method, connect.WithGRPC())
		if _, err := client.CallUnary(t.Context(), connect.NewRequest(new(api.HeadRequest))); connect.CodeOf(err) != want {
			t.Errorf("%s ends in %v, want %v", method, err, want)
		}
	}
	for path, want := range map[string]int{"/": http.StatusNotFound, "/fhir/metadata": http.StatusNotFound, "/debug/pprof/": http.StatusForbidden} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url+path, nil)
		c.must(err)
		res, err := c.http.Do(req)
		c.must(err)
		if c.must(res.Body.Close()); res.StatusCode != want {
			t.Errorf("GET %s gives %d, want %d", path, res.StatusCode, want)
		}
	}
}
