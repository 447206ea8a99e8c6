package dev

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

// Ports are taken from outside the range that the system gives to outgoing
// connections, one of which could otherwise take a stopped node's port.
const (
	firstPort = 10000
	portCount = 1<<16 - firstPort
)

// outgoingPorts returns that range, or where it is not on record, one that covers the usual ones.
func outgoingPorts() (low, high int) {
	data, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(data), &low, &high); err != nil {
		return 1 << 15, 1 << 16
	}
	if low <= firstPort+1000 && high >= 1<<16-1000 {
		return 0, 0 // the range covers nearly every port, so there is no avoiding it
	}
	return low, high
}

// ReserveAddresses finds free loopback ports. A free port may belong to a node
// that is stopped or about to start, so this user's clusters also keep a list of
// theirs. A cluster's entry lapses when its folder is removed.
func ReserveAddresses(clusterDir string, count int) ([]string, error) {
	path, unlock, err := lockList()
	if err != nil { // as when there is no home folder; a clash is still unlikely
		return pickAddresses(map[string][]int{}, clusterDir, count)
	}
	defer unlock()
	reserved := readList(path)
	addresses, err := pickAddresses(reserved, clusterDir, count)
	if err != nil {
		return nil, fmt.Errorf("%w: remove the folders of old clusters, listed in %s", err, path)
	}
	data, err := json.Marshal(reserved)
	if err != nil {
		return nil, err
	}
	return addresses, os.WriteFile(path, data, 0o600)
}

func pickAddresses(reserved map[string][]int, clusterDir string, count int) ([]string, error) {
	taken := map[int]bool{}
	for _, port := range slices.Concat(slices.Collect(maps.Values(reserved))...) {
		taken[port] = true
	}
	for port, high := outgoingPorts(); port <= high; port++ {
		taken[port] = true
	}
	// The random start keeps apart clusters that do not share the list. It is among the ports that can be given,
	// or every start within the outgoing range would lead to the same one.
	var ports []int
	for port := firstPort; port < firstPort+portCount; port++ {
		if !taken[port] {
			ports = append(ports, port)
		}
	}
	var addresses []string
	for i, start := 0, rand.IntN(max(len(ports), 1)); i < len(ports) && len(addresses) < count; i++ {
		port := ports[(start+i)%len(ports)]
		if address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port)); free(address) {
			addresses = append(addresses, address)
			reserved[clusterDir] = append(reserved[clusterDir], port)
		}
	}
	if len(addresses) < count {
		return nil, fmt.Errorf("only %d of %d loopback ports are free", len(addresses), count)
	}
	return addresses, nil
}

func lockList() (path string, unlock func(), err error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", nil, err
	}
	dir := filepath.Join(cache, "kestrel")
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", nil, err
	}
	unlock, err = lockDir(dir)
	return filepath.Join(dir, "ports.json"), unlock, err
}

// readList carries on without a list that is missing or damaged.
func readList(path string) map[string][]int {
	var reserved map[string][]int
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &reserved) != nil || reserved == nil {
		return map[string][]int{}
	}
	maps.DeleteFunc(reserved, func(clusterDir string, _ []int) bool {
		ok, _ := exists(clusterDir)
		return !ok
	})
	return reserved
}

func free(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
