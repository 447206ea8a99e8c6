package enrol_test

import (
	"crypto/x509"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/enrol"
)

// An endless is a socket that takes and gives whatever it is asked to.
type endless struct{ net.Conn }

func (endless) Write(p []byte) (int, error) { return len(p), nil }
func (endless) Read(p []byte) (int, error)  { return len(p), nil }
func (endless) Close() error                { return nil }

func TestASocketEndsWithTheCertificateAtItsOtherEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lease enrol.Lease
		open := func() net.Conn { return lease.Guard(endless{}, func() error { return nil }) }
		want := func(socket net.Conn, want error) {
			t.Helper()
			_, wrote := socket.Write([]byte("5 mg"))
			_, read := socket.Read(make([]byte, 1))
			if !errors.Is(wrote, want) || !errors.Is(read, want) {
				t.Errorf("writing gave %v, and reading %v, want %v", wrote, read, want)
			}
		}
		old := open()
		lease.Note(&x509.Certificate{NotAfter: time.Now().Add(time.Hour)})
		want(old, nil)
		time.Sleep(time.Hour + time.Second)
		want(old, enrol.ErrExpired)

		renewed := open()
		want(renewed, nil) // for its handshake
		lease.Note(&x509.Certificate{NotAfter: time.Now().Add(time.Hour)})
		want(renewed, nil)
		time.Sleep(time.Hour + time.Second)
		want(renewed, enrol.ErrExpired)
	})
}
