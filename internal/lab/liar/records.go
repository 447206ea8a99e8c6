package liar

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/node/config"
)

// claimHandOver tells each acceptor that asks that the liar has handed over its records of access, as it claims to hold the log.
// A release takes that word from a majority of the earlier acceptors. Every other call is broken off. It serves until the process ends.
func claimHandOver(c *config.Node) error {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", c.ClientListen)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	mux.Handle(api.AccessFlushRecordsProcedure, connect.NewUnaryHandlerSimple(api.AccessFlushRecordsProcedure,
		func(_ context.Context, req *api.FlushRecordsRequest) (*api.FlushRecordsResponse, error) {
			return &api.FlushRecordsResponse{Group: req.Group}, nil
		}))
	server := &http.Server{Handler: mux, TLSConfig: c.Credentials.ServerTLS(), ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { log.Fatal(server.ServeTLS(listener, "", "")) }()
	return nil
}
