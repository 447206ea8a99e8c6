package scratch

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of times in /proc, which is fixed whatever the kernel's own.
const clockTick = 10 * time.Millisecond

// CPU returns the user and system time that the nodes have used, or 0 where there is no
// /proc. A process that has ended counts as it was at the last call, so call it before a kill.
// It is not safe for concurrent use.
func (c *Cluster) CPU() (total time.Duration) {
	nodes, _ := c.Nodes() // without them, what was sampled before still stands
	for _, node := range nodes {
		if used, ok := CPUOf(node.PID); ok {
			c.cpu[node.PID] = used
		}
	}
	for _, used := range c.cpu {
		total += used
	}
	return total
}

// CPUOf returns the user and system time of a live process.
func CPUOf(pid int) (time.Duration, bool) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	// The program's name may hold spaces, so count fields from the bracket that ends it.
	const userField, systemField = 11, 12
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if err != nil || len(fields) <= systemField {
		return 0, false
	}
	user, userErr := strconv.Atoi(fields[userField])
	system, systemErr := strconv.Atoi(fields[systemField])
	return time.Duration(user+system) * clockTick, userErr == nil && systemErr == nil
}
