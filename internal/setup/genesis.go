package setup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// margin lets a quorum survive one disk restored from a backup.
const margin = 1

// Founders names the first members, which must all be enrolled nodes.
type Founders struct {
	Acceptors   []string
	Matchmakers []string // if empty, the acceptors
	Spares      []string
}

// Genesis returns nil until there is one.
func (c *Consortium) Genesis() (*ledger.Genesis, error) {
	genesis, err := config.ReadGenesis(filepath.Join(c.dir, GenesisFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return genesis, err
}

// WriteGenesis begins the log, and completes every folder issued so far. The
// groups may never be smaller than they start. It may be repeated, but not changed.
func (c *Consortium) WriteGenesis(founders Founders) (*ledger.Genesis, error) {
	genesis, err := c.newGenesis(founders)
	if err != nil {
		return nil, err
	}
	earlier, err := c.Genesis()
	if err != nil {
		return nil, err
	}
	if earlier != nil && earlier.ID() != genesis.ID() {
		return nil, inputf("log %v has begun, and its genesis never changes: change members with `kestrel member replace`", earlier.ID())
	}
	if err := writeFiles(c.dir, jsonFile(GenesisFile, genesis)); err != nil {
		return nil, err
	}
	holders, err := c.holders()
	if err != nil {
		return nil, err
	}
	for _, h := range holders {
		if err := c.complete(h.Identity, genesis); err != nil {
			return nil, err
		}
	}
	return genesis, nil
}

func (c *Consortium) newGenesis(founders Founders) (*ledger.Genesis, error) {
	if len(founders.Matchmakers) == 0 {
		founders.Matchmakers = founders.Acceptors
	}
	recoveryKey, err := c.recoveryKey()
	if err != nil {
		return nil, err
	}
	genesis := &ledger.Genesis{Root: c.RootKey(), Recovery: recoveryKey}
	seen := map[string]bool{}
	for _, name := range slices.Concat(founders.Acceptors, founders.Matchmakers, founders.Spares) {
		if seen[name] {
			continue
		}
		seen[name] = true
		f, err := c.founder(name)
		if err != nil {
			return nil, err
		}
		f.Acceptor = slices.Contains(founders.Acceptors, name)
		f.Matchmaker = slices.Contains(founders.Matchmakers, name)
		if (f.Acceptor || f.Matchmaker) && slices.Contains(founders.Spares, name) {
			return nil, inputf("%s cannot be a spare and also an acceptor or a matchmaker", name)
		}
		genesis.Founders = append(genesis.Founders, f)
	}
	acceptors, matchmakers := genesis.Groups()
	genesis.Policy = ledger.Policy{LeastAcceptors: uint8(len(acceptors)), LeastMatchmakers: uint8(len(matchmakers)), Margin: margin}
	if err := genesis.Check(); err != nil {
		return nil, inputError{err}
	}
	return genesis, nil
}

// recoveryKey returns the public half of the recovery key.
func (c *Consortium) recoveryKey() (key ledger.Key, _ error) {
	data, err := textfile.Read(filepath.Join(c.dir, recoveryPublicFile))
	if err != nil {
		return key, err
	}
	err = json.Unmarshal(data, &key)
	if err != nil {
		return key, fmt.Errorf("%s: %w", recoveryPublicFile, err)
	}
	return key, nil
}

func (c *Consortium) founder(name string) (ledger.Founder, error) {
	h, err := c.holder(name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !h.Node {
		return ledger.Founder{}, inputf("no node named %q is enrolled: run `kestrel consortium enrol` on its request first", name)
	}
	if err != nil {
		return ledger.Founder{}, err
	}
	if !h.Seat {
		return ledger.Founder{}, inputf("%s has no right to a seat: enrol its request again, with --rights node,seat", name)
	}
	enrolment, err := enrol.ReadEnrolment(filepath.Join(c.Issued(name), enrolmentFile))
	if err != nil {
		return ledger.Founder{}, err
	}
	node := h.request.Node
	return ledger.Founder{Enrolment: *enrolment, Incarnation: node.Incarnation, PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress}, nil
}
