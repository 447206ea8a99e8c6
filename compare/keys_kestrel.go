package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// kestrel is a `kestrel dev` cluster with as many acceptors as NATS has replicas, and one client, of the first acceptor's hospital.
type kestrel struct {
	dir     string
	client  *client.Client
	writers [chains]*client.Writer
}

func (k *kestrel) Start(ctx context.Context, p *procs) error {
	k.dir = filepath.Join(p.dir, "kestrel")
	out, err := exec.CommandContext(ctx, *bin, "dev", "up", "--dir", k.dir, "--acceptors", strconv.Itoa(natsMembers), "--spares", "0").CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	profile, err := client.LoadProfile(filepath.Join(k.dir, "profile.toml"))
	if err != nil {
		return err
	}
	k.client, err = client.Dial(ctx, profile, client.Options{Timeout: *timeout})
	for i := 0; i < len(k.writers) && err == nil; i++ {
		k.writers[i], err = k.client.NewWriter(ctx)
	}
	return err
}

func (k *kestrel) Fill(ctx context.Context, worker int, keys []string) error {
	results := make(chan error, len(keys))
	for _, key := range keys {
		err := k.writers[worker].Send(ctx, key, keyedPayload(), func(_ *ledger.Receipt, err error) { results <- err })
		if err != nil {
			return err
		}
	}
	var err error
	for range keys {
		err = errors.Join(err, <-results)
	}
	return err
}

// Lookup verifies a receipt for each record.
func (k *kestrel) Lookup(ctx context.Context, key string) (int, error) {
	history, err := k.client.Lookup(ctx, key, client.LookupOptions{})
	if err != nil {
		return 0, err
	}
	return len(history.Entries), nil
}

func (k *kestrel) Mark(ctx context.Context, key string) (uint64, error) {
	history, err := k.client.Lookup(ctx, key, client.LookupOptions{Fresh: true})
	if err != nil {
		return 0, err
	}
	return uint64(history.AsOf.Position), nil
}

func (k *kestrel) AppendIf(ctx context.Context, worker int, key string, mark uint64) (uint64, bool, error) {
	receipt, err := k.writers[worker].AppendIf(ctx, key, ledger.Mark{Position: ledger.Position(mark)}, keyedPayload())
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		return 0, false, nil
	case err != nil:
		return 0, false, err
	}
	return uint64(receipt.Position) + 1, true, nil
}

func (k *kestrel) Close() {
	if k.client != nil {
		k.client.Close()
	}
	exec.Command(*bin, "dev", "down", "--dir", k.dir).Run()
}
