package client

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/enrol"
)

// A core is what every part of a client shares: who the client is, what it has verified, which nodes it knows, and how long it lives.
type core struct {
	options     Options
	log         *slog.Logger
	credentials *enrol.Credentials
	tls         *tls.Config
	verifier    *verifier
	nodes       *directory
	tempo       *tempo
	news        atomic.Pointer[newsLine] // nil unless the appender's stream has news
	lacked      lacked
	ctx         context.Context // ends as Close begins, and every call with it
	running     sync.WaitGroup
	sockets     context.Context // ends as Close does, and every connection with it
}
