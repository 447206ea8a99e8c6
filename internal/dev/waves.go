package dev

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// waveNodes is how many nodes start together: as many as one block admits. Hundreds that waited
// to be admitted would take the machine's processors from the acceptors that they wait for.
const waveNodes = 64

// startInWaves returns once all the nodes are admitted. It returns those that it launched, even if it fails.
func (c *Cluster) startInWaves(ctx context.Context, names []string, onLaunch func(Node)) (launched []string, _ error) {
	var seatable, others []string // admission takes a quorum, which any seatable node may be needed for
	for _, name := range names {
		switch f, err := c.config(name); {
		case err != nil:
			return nil, err
		case f.Replica || f.GatewayOnly || f.Light:
			others = append(others, name)
		default:
			seatable = append(seatable, name)
		}
	}
	waves := slices.Collect(slices.Chunk(others, waveNodes))
	if len(waves) == 0 {
		waves = [][]string{nil}
	}
	for _, wave := range waves {
		started, err := c.startWave(ctx, slices.Concat(seatable, wave), onLaunch)
		launched, seatable = append(launched, started...), nil
		if err == nil && len(waves) > 1 {
			err = c.waitReady(ctx, wave)
		}
		if err != nil {
			return launched, err
		}
	}
	return launched, c.waitAdmitted(ctx, names...)
}

func (c *Cluster) startWave(ctx context.Context, wave []string, onLaunch func(Node)) ([]string, error) {
	launched, err := c.launchStopped(wave)
	if err != nil {
		return launched, err
	}
	for _, name := range launched {
		if node, err := c.Node(name); err == nil && node.PID != 0 && onLaunch != nil {
			onLaunch(node)
		}
	}
	return c.awaitServing(ctx, wave, launched)
}

// waitReady asks each node itself. A status would commit a block, which every node would have to take.
func (c *Cluster) waitReady(ctx context.Context, names []string) error {
	for _, name := range names {
		f, err := c.config(name)
		if err != nil {
			return err
		}
		if err := c.poll(ctx, func(ctx context.Context) error { return askReady(ctx, name, f.Metrics.Listen) }); err != nil {
			return err
		}
	}
	return nil
}

func askReady(ctx context.Context, name, address string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	defer response.Body.Close()
	why, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK && !bytes.HasPrefix(why, []byte("released")) {
		return fmt.Errorf("%s is running, but is not ready: %s", name, bytes.TrimSpace(why))
	}
	return err
}
