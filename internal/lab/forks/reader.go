package forks

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A Reader is an ordinary client, with an operator's rights, that uses one honest node.
type Reader struct {
	*client.Client
	Node    string
	Receipt *ledger.Receipt // of its last append, with its lineage

	fork     *Fork
	writer   *client.Writer
	evidence *os.File
}

func (f *Fork) newReader(ctx context.Context, node string) (*Reader, error) {
	profile, err := f.Operator()
	if err != nil {
		return nil, err
	}
	profile.KeptDir += "-at-" + node // the two readers are strangers to each other
	r := &Reader{Node: node, fork: f}
	if r.evidence, err = os.CreateTemp(filepath.Dir(f.GenesisPath()), "reader-"); err != nil {
		return nil, err
	}
	if r.Client, err = client.Dial(ctx, profile, client.Options{Node: node, Evidence: r.evidence}); err != nil {
		return nil, errors.Join(err, r.evidence.Close())
	}
	if r.writer, err = r.NewWriter(ctx); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Close closes the client and its evidence.
func (r *Reader) Close() error {
	err := r.Client.Close()
	if errors.Is(err, client.ErrForked) { // as it was meant to be
		err = nil
	}
	return errors.Join(err, r.evidence.Close())
}

func (r *Reader) receiptFile() string { return "receipt-from-" + r.Node + ".json" }

// append appends the payloads, all in flight at once.
func (r *Reader) append(ctx context.Context, payloads ...string) error {
	last := len(payloads) - 1
	for _, payload := range payloads[:last] {
		if err := r.writer.Send(ctx, "", []byte(payload), func(*ledger.Receipt, error) {}); err != nil {
			return err
		}
	}
	receipt, err := r.writer.Append(ctx, "", []byte(payloads[last]))
	if err != nil {
		return fmt.Errorf("appending through %s: %w", r.Node, err)
	}
	r.Receipt = r.WithLineage(receipt)
	return nil
}

// Save writes genesis.json and sources/ into dir. The sources are what the
// readers kept: their evidence, and their receipts for the disputed position.
// Nothing in them comes from a liar's disk. It returns what an audit of them shows.
func (f *Fork) Save(dir string) (*audit.Report, error) {
	profile, err := f.Operator()
	if err != nil {
		return nil, err
	}
	files, err := f.sources(profile.Genesis.ID())
	if err != nil {
		return nil, err
	}
	genesis, err := os.ReadFile(f.GenesisPath())
	if err = errors.Join(err, os.MkdirAll(filepath.Join(dir, "sources"), 0o750)); err != nil {
		return nil, err
	}
	errs := []error{os.WriteFile(filepath.Join(dir, "genesis.json"), genesis, 0o600)}
	auditor := audit.New(ledger.NewLineage(profile.Genesis))
	for name, data := range files {
		errs = append(errs, os.WriteFile(filepath.Join(dir, "sources", name), data, 0o600))
		errs = append(errs, addSource(auditor, name, data))
	}
	return auditor.Report(), errors.Join(errs...)
}

func addSource(auditor *audit.Auditor, name string, data []byte) error {
	if filepath.Ext(name) == audit.BundleSuffix {
		_, err := audit.ReadBundle(bytes.NewReader(data), auditor.AddRecord)
		return err
	}
	var receipt ledger.Receipt
	if err := json.Unmarshal(data, &receipt); err != nil {
		return err
	}
	auditor.AddReceipt(&receipt)
	return nil
}

func (f *Fork) sources(log ledger.Hash) (map[string][]byte, error) {
	if f.AllErased() {
		return f.remains()
	}
	files, readers := map[string][]byte{}, f.Readers[:]
	if f.witness != "" {
		node, err := f.Node(f.witness)
		var bundle bytes.Buffer
		if err = errors.Join(err, blockstore.ExportEvidence(node.DataDir, log, &bundle)); err != nil {
			return nil, err
		}
		files["node-"+f.witness+audit.BundleSuffix], readers = bundle.Bytes(), readers[1:]
	}
	for _, r := range readers {
		bundle, err := os.ReadFile(r.evidence.Name())
		files["reader-at-"+r.Node+audit.BundleSuffix] = bundle
		if err == nil && r.Receipt.Position == f.Position {
			files[r.receiptFile()], err = json.Marshal(r.Receipt)
		}
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}
