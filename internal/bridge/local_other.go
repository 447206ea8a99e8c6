//go:build !linux

package bridge

import (
	"errors"
	"net/netip"
)

func socketOwner(_, _ netip.AddrPort) (uid int, _ error) { return 0, errors.ErrUnsupported }
