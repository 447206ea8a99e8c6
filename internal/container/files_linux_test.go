package container

import (
	"syscall"
	"testing"
)

func TestAShareOfFilesFollowsTheLimit(t *testing.T) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) //nolint:errcheck // it was the limit a moment ago
	if share, capped, least := Files(8, 2048), Files(2, 64), Files(512, 64); share != 32 || capped != 64 || least != 1 {
		t.Errorf("the shares are %d, %d and %d", share, capped, least)
	}
}
