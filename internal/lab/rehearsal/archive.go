package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/bucket"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	archivePrefix = "archive-"
	// Only the leader's figure counts, since a node that is catching up has an old view.
	lagMetric, leadingMetric = "kestrel_archive_lag_seconds", "kestrel_leading"
)

// An Archive is how the archive fared during the load, or the part of that which one machine saw.
type Archive struct {
	// The lag is the age of the oldest entry that is not yet archived and checked, by the leader. It is sampled twice a second.
	LagMaxS   float64         `json:"archive_lag_max_s"`
	LagSeries []float64       `json:"archive_lag_series_s"` // the most in each second; 0 if no leader answered
	Traffic   *bucket.Traffic `json:"archive_traffic,omitempty"`
}

// timeArchive saves the archive's lag for the seconds in which a seat's node leads.
func (m *Machine) timeArchive(ctx context.Context, machine int) error {
	operator, err := m.operatorClient()
	if err != nil {
		return err
	}
	node := dev.Node{MetricsURL: "https://" + m.seat(machine, 0).address(1) + "/metrics"}
	seen := Archive{LagSeries: make([]float64, m.Duration/time.Second+1)}
	for at := 2 * sampleEvery; at <= m.Duration && ctx.Err() == nil; at += 2 * sampleEvery {
		m.sleepUntil(ctx, at)
		bounded, cancel := context.WithDeadline(ctx, m.Start.Add(at+2*sampleEvery))
		metrics, _ := scratch.MetricsThrough(bounded, operator, node) // the node may be being replaced
		cancel()
		if second := at / time.Second; metrics[leadingMetric] == 1 {
			seen.LagSeries[second] = max(seen.LagSeries[second], metrics[lagMetric])
		}
	}
	return m.save(fmt.Sprintf("%sseat-%d", archivePrefix, machine+1), &seen)
}

// bucketPorts returns those of the stores that this machine runs.
func (m *Machine) bucketPorts() (ports []string) {
	for _, address := range m.buckets() {
		if host, port, _ := net.SplitHostPort(address); host == m.Host {
			ports = append(ports, port)
		}
	}
	return ports
}

// countArchive saves what the buckets together carry from the load's start to its end.
func (m *Machine) countArchive(ctx context.Context) error {
	m.sleepUntil(ctx, 0)
	began := time.Now()
	before, beforeErr := bucket.ReadTally(ctx, m.buckets()...)
	m.sleepUntil(ctx, m.Duration)
	after, err := bucket.ReadTally(ctx, m.buckets()...)
	if err := errors.Join(beforeErr, err); err != nil {
		return err
	}
	return m.save(archivePrefix+"bucket", &Archive{Traffic: after.Since(before, time.Since(began))})
}

func joinArchives(parts []*Archive) (whole Archive) {
	for _, part := range parts {
		whole.Traffic = cmp.Or(whole.Traffic, part.Traffic)
		for second, lag := range part.LagSeries {
			if second == len(whole.LagSeries) {
				whole.LagSeries = append(whole.LagSeries, 0)
			}
			whole.LagSeries[second] = max(whole.LagSeries[second], lag)
		}
	}
	if len(whole.LagSeries) > 0 {
		whole.LagMaxS = slices.Max(whole.LagSeries)
	}
	return whole
}
