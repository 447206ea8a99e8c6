package scratch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/internal/dev"
)

// Metrics returns a node's metrics, by name.
func Metrics(ctx context.Context, node dev.Node) (map[string]float64, error) {
	return MetricsThrough(ctx, http.DefaultClient, node)
}

// MetricsThrough is Metrics for a node that only the given client can reach.
func MetricsThrough(ctx context.Context, client *http.Client, node dev.Node) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.MetricsURL, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return nil, fmt.Errorf("the metrics of %s: %w", node.Name, err)
	}
	defer response.Body.Close()
	return ParseMetrics(response.Body)
}

// ParseMetrics returns the value of each line of a scrape, by its name with its labels.
func ParseMetrics(text io.Reader) (map[string]float64, error) {
	metrics := map[string]float64{}
	lines := bufio.NewScanner(text)
	for lines.Scan() {
		name, number, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(number, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, lines.Err()
}

// A Usage is what a node's process holds, and has used so far. It is zero where there is no /proc.
type Usage struct {
	CPU           time.Duration
	ResidentBytes int64 // with the program's text, which all nodes on a machine share
	Connections   int
}

// listeners is how many of a node's sockets are not connections.
const listeners = 3

// UsageOf looks at a node from outside, which costs it nothing.
func UsageOf(node dev.Node) (u Usage) {
	dir := fmt.Sprint("/proc/", node.PID)
	u.CPU, _ = CPUOf(node.PID)
	if statm, err := os.ReadFile(filepath.Join(dir, "statm")); err == nil {
		var size int64
		_, _ = fmt.Sscan(string(statm), &size, &u.ResidentBytes) // it stays 0 on failure
		u.ResidentBytes *= int64(os.Getpagesize())
	}
	files, _ := filepath.Glob(filepath.Join(dir, "fd", "*"))
	for _, file := range files {
		if target, _ := os.Readlink(file); strings.HasPrefix(target, "socket:") {
			u.Connections++
		}
	}
	u.Connections = max(0, u.Connections-listeners)
	return u
}

// Yield has a node give way to other processes, as far as the system lets it.
func Yield(node dev.Node) {
	const lowestPriority = 19
	_ = syscall.Setpriority(syscall.PRIO_PGRP, node.PID, lowestPriority)
}
