package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/auditpage"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// orderSources is where an audit's page may find the entries of a fork. Only the receipts are read before a fork is found.
type orderSources struct {
	receipts []namedReceipt
	stores   []func(*audit.Fork) auditpage.Source
}

type namedReceipt struct {
	path string
	ledger.Receipt
}

// noteReceipt keeps a receipt for the page, if one is wanted. The auditor has its charters.
func (s *sources) noteReceipt(path string, r ledger.Receipt) {
	r.Lineage = nil
	if s.orders != nil {
		s.orders.receipts = append(s.orders.receipts, namedReceipt{path, r})
	}
}

// noteEntries notes a data folder or an archive for the page, if one is wanted.
func (s *sources) noteEntries(name string, read func(context.Context, string, *ledger.Genesis, ledger.Height, recovery.EntryVisitor) error) {
	s.noteOrders(name, func(fork *audit.Fork, each func(*auditpage.Order) error) error {
		var last *ledger.Header
		var hash ledger.Hash
		from := max(fork.Height, blocksBeforeFork) - blocksBeforeFork
		return read(s.cmd.Context(), name, s.stores.genesis, from, func(block *ledger.Header, position ledger.Position, e *ledger.Entry) error {
			if block != last {
				last, hash = block, block.Hash()
			}
			if position+1 < fork.Position {
				return nil
			}
			return each(auditpage.NewOrder(name, block, hash, position, e))
		})
	})
}

// blocksBeforeFork is how far back a store is searched for the entry before a fork, which shows that the two sides agree up to there.
const blocksBeforeFork = 16

// noteNode notes a live node for the page, if one is wanted. It gives orders only to a reader, and none once it has halted.
func (s *sources) noteNode(name, node string) {
	s.noteOrders(name, func(fork *audit.Fork, each func(*auditpage.Order) error) error {
		profile, err := s.flags.profile()
		if err != nil {
			return err
		} else if strings.Contains(node, ":") {
			return errors.New("name it as node:NAME, or give its data folder")
		}
		profile.KeptDir, profile.LineageDir = "", "" // a client that remembered one branch would refuse the other
		c, err := client.Dial(s.cmd.Context(), profile, client.Options{Node: cmp.Or(node, s.flags.options.Node), Timeout: s.flags.options.Timeout})
		if err != nil {
			return err
		}
		defer c.Close()
		for e, err := range c.Read(s.cmd.Context(), client.Query{From: max(fork.Position, 1) - 1}) {
			if err == nil {
				err = each(&auditpage.Order{Entry: e.Entry, Position: e.Position, Block: e.Block, Time: e.Time, Source: name})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *sources) noteOrders(name string, read func(*audit.Fork, func(*auditpage.Order) error) error) {
	if s.orders != nil {
		s.orders.stores = append(s.orders.stores, func(fork *audit.Fork) auditpage.Source {
			return auditpage.Source{Name: name, Read: func(each func(*auditpage.Order) error) error { return read(fork, each) }}
		})
	}
}

// compare sets the sources' verified entries side by side.
func (o *orderSources) compare(lineage *ledger.Lineage, fork *audit.Fork) *auditpage.Comparison {
	var orders []*auditpage.Order
	var unproved []string
	for _, r := range o.receipts {
		if err := lineage.CheckReceipt(&r.Receipt); err != nil {
			unproved = append(unproved, fmt.Sprintf("%s: %v", r.path, err))
			continue
		}
		block := &r.Commit.Proposals[0].Header
		orders = append(orders, auditpage.NewOrder(r.path, block, block.Hash(), r.Position, &r.Entry))
	}
	var all []auditpage.Source
	for _, store := range o.stores {
		all = append(all, store(fork))
	}
	comparison := auditpage.Compare(append(all, auditpage.Receipts(orders)...))
	comparison.Unread = append(comparison.Unread, unproved...)
	return comparison
}

// checkPagePath keeps a slip, such as a forgotten FILE, from writing the page over a piece of evidence.
func checkPagePath(path string) error {
	if suffix := strings.ToLower(filepath.Ext(path)); suffix != ".html" && suffix != ".htm" {
		return cli.Usagef("--report must name a file that ends in .html, and %q does not", path)
	}
	_, err := os.Stat(filepath.Dir(path)) // an audit may take hours
	return cli.Exit(cli.ExitUsage, err)
}

// writePage saves the page of an audit that has ended.
func (s *sources) writePage(path string, names []string, auditor *audit.Auditor, lineage *ledger.Lineage, r *audit.Report, whole bool, unread error) (err error) {
	page := &auditpage.Page{
		Report: r, Log: s.log, Clean: r.Fork == nil && isDecided(r, unread), Sources: names, Problems: s.problems,
		Made: time.Now(), Version: cli.Version(),
	}
	if unread != nil && len(page.Problems) == 0 {
		page.Problems = []string{unread.Error()}
	}
	page.Part, page.Command = describeExtent(s.cmd, names, whole)
	if r.Fork != nil {
		page.Parting, page.Orders = auditor.CommittedAt(r.Fork.Height), s.orders.compare(lineage, r.Fork)
	}
	if len(r.Verdict) > 0 {
		page.Proof, err = encodeProof(r.Verdict)
	}
	var html bytes.Buffer
	if err = cmp.Or(err, page.Write(&html)); err == nil {
		err = savePrivate(path, html.Bytes())
	}
	if err != nil {
		return fmt.Errorf("the report was not saved: %w", err)
	}
	cli.Progress(s.cmd, "The report is in %s.", path)
	if differences := page.Differences(); len(differences) > 0 {
		cli.Progress(s.cmd, "It quotes the orders that differ, from position %d, so it is patient data.", differences[0][0].Position)
	}
	return nil
}

// savePrivate saves a file that only its owner can read, even if an earlier one of that name was open to all.
func savePrivate(path string, data []byte) error {
	if err := os.Chmod(path, 0o600); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return saveFile(path, data, 0o600)
}

// describeExtent says which part of the sources an audit read, if not all, and gives the command that repeats it.
func describeExtent(cmd *cobra.Command, names []string, whole bool) (part, command string) {
	var parts []string
	if !whole {
		parts = append(parts, "what was needed to judge the receipts and other commits that were given")
	}
	words := []string{"kestrel audit --genesis genesis.json --report again.html"}
	for _, limit := range [][2]string{{"from-block", "no block below "}, {"to-block", "no block above "}} {
		if height := cmd.Flag(limit[0]).Value.String(); height != "0" {
			parts, words = append(parts, limit[1]+height), append(words, "--"+limit[0], height)
		}
	}
	for _, name := range []string{"quick", "whole"} {
		if cmd.Flag(name).Value.String() == "true" {
			words = append(words, "--"+name)
		}
	}
	for _, name := range names {
		words = append(words, shellWord(name))
	}
	return strings.Join(parts, "; "), strings.Join(words, " ")
}

var plainWord = regexp.MustCompile(`^[\w./:-]+$`)

// shellWord quotes a source's name, so that a shell passes it on as it is, and it is not taken for a flag.
func shellWord(name string) string {
	if strings.HasPrefix(name, "-") {
		name = "./" + name
	}
	if plainWord.MatchString(name) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
