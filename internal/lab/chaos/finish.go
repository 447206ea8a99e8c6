package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// finish heals the cluster, ends the load, and reads the whole log from every
// node that is not released. It returns when that reading began.
func (r *run) finish(ctx context.Context) (settled int64, err error) {
	if err := r.recover(ctx); err != nil {
		return 0, err
	}
	r.traffic.stop()
	r.traffic.clients.Wait()
	settled = r.history.Now()
	r.note("the load has ended; reading back")
	for _, name := range without(r.nodes(), r.released) {
		end, err := r.readBack(ctx, name)
		if err != nil {
			return 0, err
		}
		followed, err := r.await(ctx, r.history.Now(), ProgressLimit, func() bool { return r.followed.Load() >= end })
		if err != nil {
			return 0, err
		}
		if !followed {
			return 0, r.breach(check.Progress, "the live reader is stuck at position %d of %d", r.followed.Load(), end)
		}
	}
	return settled, nil
}

// readBack reads the whole log from one node, and returns its length.
func (r *run) readBack(ctx context.Context, name string) (end uint64, err error) {
	var last check.Line
	whole, err := r.await(ctx, r.history.Now(), ProgressLimit, func() bool {
		c, err := client.Dial(ctx, r.traffic.profiles[hospitals[0]], client.Options{Node: name, Timeout: ProgressLimit})
		if err != nil {
			last.Text = err.Error()
			return false
		}
		defer c.Close()
		rd := reader{traffic: r.traffic, client: c, node: name}
		last = rd.read(ctx, client.Query{From: ledger.Position(last.Next), Fresh: true}, nil)
		return last.Error == ""
	})
	if err == nil && !whole {
		err = r.breach(check.Kept, "%s could not serve the log from position %d: %s", name, last.Next, last.Text)
	}
	return last.Next, err
}

// collect gives the auditor what is on a node's disk. A disk that the lab has harmed may not yield all.
func (r *run) collect(name string) {
	node, err := r.cluster.Node(name)
	if err == nil {
		err = blockstore.ReadEvidence(node.DataDir, r.genesis.ID(), r.addEvidence)
	}
	if err != nil && !errors.Is(err, blockstore.ErrNoData) {
		r.note("  the evidence of %s: %v", name, err)
	}
}

func (r *run) addEvidence(evidence *blockstore.Evidence) error {
	for _, record := range evidence.Records() {
		r.auditor.AddRecord(record)
	}
	return nil
}

// audit requires that the disks, past and present, the archive and the clients'
// receipts name no one, and that between them they prove the whole log.
func (r *run) audit(ctx context.Context) {
	for _, name := range r.nodes() {
		r.collect(name)
	}
	if r.Retain > 0 {
		if err := archive.ReadEvidence(ctx, "file://"+r.cluster.ArchiveDir(), r.genesis.ID(), r.addEvidence); err != nil {
			_ = r.breach(check.Blame, "the archive's evidence cannot be read: %v", err)
		}
	}
	paths, _ := filepath.Glob(filepath.Join(r.traffic.dir, "*.json")) // the pattern is sound
	lineage := ledger.NewLineage(r.genesis)
	for _, path := range paths {
		receipt := new(ledger.Receipt)
		data, err := os.ReadFile(path)
		if err = errors.Join(err, json.Unmarshal(data, receipt)); err == nil {
			r.auditor.AddReceipt(receipt)
			err = lineage.CheckReceipt(receipt)
		}
		if err != nil {
			_ = r.breach(check.Blame, "the receipt %s does not verify: %v", filepath.Base(path), err)
		}
	}
	report := r.auditor.Report()
	r.result.Audited = report.Committed
	r.note("audited %d blocks and %d receipts", report.Committed, len(paths))
	switch {
	case report.Fork != nil || len(report.Verdict) > 0:
		_ = r.breach(check.Blame, "the audit found the fork %+v, and named %+v", report.Fork, audit.Findings(report.Verdict))
	case uint64(report.Head.End()) < r.traffic.known.Load() || report.Committed < int(report.Head.Height):
		_ = r.breach(check.Blame, "the evidence proves %d of %d blocks, and %d of %d entries",
			report.Committed, report.Head.Height, report.Head.End(), r.traffic.known.Load())
	}
}
