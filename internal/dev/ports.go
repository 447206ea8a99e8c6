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

// Ports are taken from below the range that Linux and macOS give to outgoing
// connections, one of which could otherwise take a stopped node's port.
const (
	firstPort = 10000
	portCount = 22000
)

// reserveAddresses finds free loopback ports. A free port may belong to a node
// that is stopped or about to start, so this user's clusters also keep a list of
// theirs. A cluster's entry lapses when its folder is removed.
func reserveAddresses(clusterDir string, count int) ([]string, error) {
	dir := filepath.Join(os.TempDir(), fmt.Sprintf("kestrel-ports-%d", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	unlock, err := lockDir(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()

	path := filepath.Join(dir, "ports.json")
	reserved := readReservations(path)
	taken := map[int]bool{}
	for _, port := range slices.Concat(slices.Collect(maps.Values(reserved))...) {
		taken[port] = true
	}
	// The random start keeps apart clusters that do not share the list.
	var addresses []string
	for i, start := 0, rand.IntN(portCount); i < portCount && len(addresses) < count; i++ {
		port := firstPort + (start+i)%portCount
		if address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port)); !taken[port] && free(address) {
			addresses = append(addresses, address)
			reserved[clusterDir] = append(reserved[clusterDir], port)
		}
	}
	if len(addresses) < count {
		return nil, fmt.Errorf("only %d of %d loopback ports are free: remove the folders of old clusters, listed in %s", len(addresses), count, path)
	}
	data, err := json.Marshal(reserved)
	if err != nil {
		return nil, err
	}
	return addresses, os.WriteFile(path, data, 0o600)
}

// readReservations carries on without a list that is missing or damaged.
func readReservations(path string) map[string][]int {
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
