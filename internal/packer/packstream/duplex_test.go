package packstream

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
)

// A node of an earlier release gives the request to Connect, which wants HTTP/2.
func TestAStreamThatIsNotUpgradedGoesByHTTP2(t *testing.T) {
	echo := func(_ context.Context, stream *connect.BidiStream[api.AppendStreamRequest, api.AppendStreamResponse]) error {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		return stream.Send(&api.AppendStreamResponse{Links: request.GetLinks()})
	}
	node := httptest.NewUnstartedServer(connect.NewBidiStreamHandler(api.LogAppendStreamProcedure, echo))
	node.EnableHTTP2 = true
	node.StartTLS()
	defer node.Close()
	transport := node.Client().Transport.(*http.Transport)
	transport.TLSClientConfig.ServerName = "example.com"

	stream, err := api.NewLogClient(&http.Client{Transport: DuplexTransport{transport}}, node.URL).AppendStream(t.Context())
	must(t, err)
	must(t, stream.Send(&api.AppendStreamRequest{Links: []uint64{7}}))
	response, err := stream.Receive()
	must(t, err)
	if links := response.GetLinks(); len(links) != 1 || links[0] != 7 {
		t.Errorf("the node was sent %v", links)
	}
}
