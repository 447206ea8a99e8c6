package bridge

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

// These are the kernel's structures in sock_diag(7). Ports and addresses are in network order, and the rest in the machine's.
type (
	socketID struct {
		Port, PeerPort       [2]byte
		Address, PeerAddress [16]byte
		Interface            uint32
		Cookie               uint64
	}
	socketQuery struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}
	socketAnswer struct {
		unix.NlMsghdr
		_          [4]uint8
		ID         socketID
		_          [3]uint32
		UID, Inode uint32
	}
)

// socketOwner returns the user who made the TCP socket that is bound to one address of this machine, and connected to another.
func socketOwner(bound, peer netip.AddrPort) (uid int, _ error) {
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: socketID{Cookie: math.MaxUint64}}
	query.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if bound.Addr().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.Port[:], bound.Port())
	binary.BigEndian.PutUint16(query.ID.PeerPort[:], peer.Port())
	copy(query.ID.Address[:], bound.Addr().AsSlice())
	copy(query.ID.PeerAddress[:], peer.Addr().AsSlice())
	reply, err := askKernel(query)
	if err != nil {
		return 0, fmt.Errorf("cannot use netlink: %v", err) //nolint:errorlint // it must not pass for errors.ErrUnsupported
	}
	var answer socketAnswer
	_, err = binary.Decode(reply, binary.NativeEndian, &answer)
	// With no such connection the kernel may give a listener on that port. It gives a closed socket as root's, with no inode.
	if err != nil || answer.Type != unix.SOCK_DIAG_BY_FAMILY || answer.ID.PeerPort != query.ID.PeerPort || answer.Inode == 0 {
		return 0, errNoOwner
	}
	return int(answer.UID), nil
}

func askKernel(query socketQuery) ([]byte, error) {
	const maxReplyBytes = 1024
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(fd) }()
	kernel := &unix.SockaddrNetlink{Family: unix.AF_NETLINK}
	if err := unix.Connect(fd, kernel); err != nil { // so that no process can answer
		return nil, err
	}
	request, _ := binary.Append(nil, binary.NativeEndian, query) // its size is fixed
	if _, err := unix.Write(fd, request); err != nil {
		return nil, err
	}
	reply := make([]byte, maxReplyBytes)
	n, _, err := unix.Recvfrom(fd, reply, unix.MSG_DONTWAIT) // the kernel answers during the write
	return reply[:max(n, 0)], err
}
