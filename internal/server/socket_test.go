package server

import (
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/peer/budget"
)

// An endless connection always has more to read.
type endless struct{ net.Conn }

func (endless) Read(p []byte) (int, error) { return len(p), nil }

func TestASocketStopsReadingWhileAStreamHasTooMuchUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyBytes = 8 << 10
		limits := newUsages(budget.DefaultMemoryBytes)
		limits.limits[unreadBytes] = 2 * keyBytes
		limit := limits.allowance(clientOf(0, 0), unreadBytes)
		s := newSocket(endless{})
		body, done := s.count(strings.NewReader("all that had come"), limit, func(err error) { t.Error(err) })
		reads := make(chan int, 3)
		go func() {
			for range cap(reads) {
				n, _ := s.Read(make([]byte, keyBytes))
				reads <- n
			}
		}()
		if synctest.Wait(); len(reads) != 2 {
			t.Errorf("it read %d times, and the second was past the limit", len(reads))
		}
		_, _ = io.ReadAll(body)
		if synctest.Wait(); len(reads) != 3 {
			t.Error("it did not go on once the stream had caught up")
		}
		if done(); limit.ownLacks(keyBytes) {
			t.Error("the stream kept some of its limit")
		}
	})
}
