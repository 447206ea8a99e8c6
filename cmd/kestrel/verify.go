package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func verifyCommand() *cobra.Command {
	var genesis string
	cmd := &cobra.Command{
		Use:     "verify --genesis FILE PATH",
		Short:   "Check a receipt, a refusal or a proof, offline, against genesis alone",
		Example: "  kestrel verify --genesis genesis.json receipts/17.json\n  kestrel verify --genesis genesis.json proof.json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return verify(cmd, genesis, args[0]) },
	}
	cmd.Flags().StringVar(&genesis, "genesis", "", "the log's genesis `FILE`")
	cli.Require(cmd, "genesis")
	return cmd
}

func verify(cmd *cobra.Command, genesisPath, path string) error {
	genesis, err := config.ReadGenesis(genesisPath)
	if err != nil {
		return cli.Exit(cli.ExitUsage, err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return cli.Exit(cli.ExitUsage, err)
	}
	check := verifyReceipt
	switch formatOf(data) {
	case ledger.ProofFormat:
		check = verifyProof
	case ledger.RefusalFormat:
		check = verifyRefusal
	}
	if err := check(cmd, genesis, data); err != nil {
		_ = cli.Print(cmd, map[string]any{"valid": false, "reason": err.Error()}, "NOT VALID") // the exit code says it too
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// formatOf returns the "format" field of a JSON file, or nothing.
func formatOf(data []byte) string {
	var file struct{ Format string }
	_ = json.Unmarshal(data, &file)
	return file.Format
}

func verifyProof(cmd *cobra.Command, genesis *ledger.Genesis, data []byte) error {
	var verdict ledger.Verdict
	if err := json.Unmarshal(data, &verdict); err != nil {
		return err
	}
	if err := ledger.NewLineage(genesis).CheckVerdict(verdict); err != nil {
		return err
	}
	named := audit.Findings(verdict)
	return cli.Print(cmd, map[string]any{"valid": true, "named": named}, "Valid: in log %v,%s", genesis.ID(), describeFindings(named))
}

func verifyReceipt(cmd *cobra.Command, genesis *ledger.Genesis, data []byte) error {
	var receipt ledger.Receipt
	if err := json.Unmarshal(data, &receipt); err != nil {
		return err
	}
	if err := ledger.NewLineage(genesis).CheckReceipt(&receipt); err != nil {
		return err
	}
	e := &receipt.Entry
	return cli.Print(cmd, map[string]any{"valid": true, "position": receipt.Position},
		"Valid: position %d of log %v holds entry %d of writer %q, from %q at %q.", receipt.Position, genesis.ID(), e.Sequence, e.Writer, e.System, e.Origin)
}

func verifyRefusal(cmd *cobra.Command, genesis *ledger.Genesis, data []byte) error {
	var refusal ledger.Refusal
	if err := json.Unmarshal(data, &refusal); err != nil {
		return err
	}
	if err := ledger.NewLineage(genesis).CheckRefusal(&refusal); err != nil {
		return err
	}
	refused, e := &client.ConditionError{Refusal: &refusal}, &refusal.Listing.Entry
	result := map[string]any{"valid": true, "refused": refusal.Reason.String()}
	if winner, ok := refused.Winner(); ok {
		result["conflict_position"] = winner
	}
	return cli.Print(cmd, result,
		"Valid: log %v gave no position to entry %d of writer %q, from %q at %q: %v.", genesis.ID(), e.Sequence, e.Writer, e.System, e.Origin, refused)
}
