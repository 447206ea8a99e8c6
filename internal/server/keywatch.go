package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/api"
)

// sharedFor is how long an acceptor's word on a key serves that key's other open streams.
const sharedFor = api.Heartbeat / 20

// reconfirmKey is confirmKey for a stream that is open already. A key may have thousands, and they need not all ask.
func (s *rights) reconfirmKey(ctx context.Context) error {
	key, now := caller(ctx).Key, time.Now()
	if at, ok := s.confirmedAt.Load(key); ok && now.Sub(at.(time.Time)) < sharedFor {
		return nil
	}
	_, err, _ := s.confirming.Do(string(key[:]), func() (any, error) {
		shared, cancel := context.WithCancel(context.WithoutCancel(ctx)) // the stream that asks may end first
		defer cancel()
		defer context.AfterFunc(s.upstream.open, cancel)()
		err := s.confirmKey(shared)
		if err == nil {
			s.confirmedAt.Store(key, time.Now())
		}
		return nil, err
	})
	return err
}
