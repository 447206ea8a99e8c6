package main

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

var (
	errOverridden = errors.New("a later era has overridden the receipt")
	errUndecided  = errors.New("cannot tell whether a later era kept the receipt: add --era with the evidence of a recovered acceptor that is running (kestrel evidence export)")
)

// eras is what `verify` knows of the log's recoveries, and of the branches that they kept.
type eras struct {
	lineage *ledger.Lineage
	headers ledger.Headers  // unverified: each is under its own hash, so a false one links nothing
	named   map[uint64]bool // the eras whose recoveries' own files were given
	asked   bool            // whether any file was
}

// learn takes a recovery's file, a receipt or an evidence bundle.
func (e eras) learn(path string) error {
	data, err := textfile.Read(path)
	if err != nil {
		return err
	}
	var plan recovery.Plan
	var receipt ledger.Receipt
	switch {
	case bytes.HasPrefix(data, []byte(audit.BundleMarker)):
		_, err = audit.ReadBundle(bytes.NewReader(data), func(r audit.Record) {
			if r.Charter != nil {
				_ = e.lineage.Add(r.Charter) // a bundle may hold anything
				e.link(nil, r.Charter)
			} else if r.Commit != nil {
				e.link(r.Commit.Proposals)
			}
		})
		return err
	case json.Unmarshal(data, &receipt) == nil:
		e.link(receipt.Commit.Proposals, receipt.Lineage...)
		return e.lineage.CheckReceipt(&receipt)
	case ledger.Unmarshal(data, &plan) == nil:
		for _, span := range append(plan.Earlier, plan.Spans...) {
			e.link(span.Commit(0).Proposals)
		}
		for i := range plan.Links {
			e.headers[plan.Links[i].Hash()] = &plan.Links[i]
		}
		e.link(nil, plan.Charters...)
		e.named[plan.Era()] = true
		return errors.Join(e.lineage.AddRecovery(&plan.Recovery.Signed), e.lineage.Add(plan.Charters...))
	}
	return errors.New("it is no recovery, receipt or evidence bundle")
}

// link keeps the headers of the proposals, and of the charters' bases.
func (e eras) link(proposals []ledger.Proposal, charters ...*ledger.Charter) {
	for i := range proposals {
		e.headers[proposals[i].Hash()] = &proposals[i].Header
	}
	for _, c := range charters {
		e.headers[c.Base.Hash()] = &c.Base.Header
	}
}

// judge returns nil if a valid block stands. Otherwise it returns the recovery in question, if it knows that, and errOverridden or errUndecided.
// Evidence that shows no later era than the block's may only be too old: a spare's is, and a recovered folder's before its start.
func (e eras) judge(block *ledger.Header) (*ledger.Recovery, error) {
	if r := e.lineage.Overrider(block); r != nil {
		return r, errOverridden
	}
	era := block.Round.Generation.Era()
	heir := e.lineage.Heir(era)
	if heir == nil && e.asked && !e.named[era] {
		return nil, errUndecided
	} else if heir == nil {
		return nil, nil
	}
	kept := e.headers.Ancestry(heir.Base.Hash)
	if kept[block.Hash()] {
		return nil, nil
	}
	for hash := range kept {
		if h := e.headers[hash]; h != nil && h.Height > 0 && e.lineage.Diverge(block, h) {
			return heir, errOverridden
		}
	}
	return heir, errUndecided
}

// requireKept prints the result, and fails, unless the block of a valid receipt stands. did says in words what the receipt proves.
func (e eras) requireKept(cmd *cobra.Command, receipt *ledger.Receipt, result map[string]any, did string) error {
	e.link(receipt.Commit.Proposals, receipt.Lineage...)
	r, err := e.judge(&receipt.Commit.Proposals[0].Header)
	if err == nil {
		return nil
	} else if r == nil {
		result["overridden"] = nil
		_ = cli.Print(cmd, result, "Valid, but NOT DECIDED: %s.\nThese files show no recovery after that block. If there has been one, they are from before it.", did)
		return err
	}
	result["era"] = r.Era()
	result["era_from_position"] = r.End
	if errors.Is(err, errOverridden) {
		result["overridden"] = true
		_ = cli.Print(cmd, result, "Valid, but OVERRIDDEN: %s.\n"+
			"The recovery key then began era %d from position %d, without that block. Its holder answers for the loss.", did, r.Era(), r.End)
	} else {
		result["overridden"] = nil // false would say that it stands
		_ = cli.Print(cmd, result, "Valid, but NOT DECIDED: %s.\n"+
			"The recovery key then began era %d from position %d, and these files do not show whether it kept that block's branch.", did, r.Era(), r.End)
	}
	return err // the exit code says it, even if printing failed
}
