package handshake

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestAStrangerIsReadOnlyUpToTheLimit(t *testing.T) {
	ours, theirs := net.Pipe()
	go func() {
		_, _ = theirs.Write(make([]byte, 3*MaxBytes))
		theirs.Close()
	}()
	conn := Limit(ours)
	if n, err := io.Copy(io.Discard, conn); n != MaxBytes || !errors.Is(err, errTooLong) {
		t.Errorf("read %d bytes of a stranger: %v", n, err)
	}
	conn.Known()
	if n, err := io.Copy(io.Discard, conn); n != 2*MaxBytes || err != nil {
		t.Errorf("read %d more once it was known: %v", n, err)
	}
}
