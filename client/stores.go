package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Each command on the archive's stores holds only once it is seconded: operators of two hospitals have given it, or of the one that has every acceptor.

// AddStore lists another store of the archive, which the nodes then fill from the rest. Each node's settings must give the name an address.
func (c *Client) AddStore(ctx context.Context, name string) (seconded bool, _ error) {
	if err := errors.Join(checkStoreName(name), c.operator.mayOperate()); err != nil {
		return false, err
	}
	lacking := slices.DeleteFunc(c.statuses.ofAcceptors(ctx), func(s *api.StatusResponse) bool { return slices.Contains(s.GetArchive().GetOwnStores(), name) })
	if len(lacking) > 0 && lacking[0].GetProtocol() >= uint32(ledger.Protocol9) {
		return false, fmt.Errorf("%w: these acceptors have no address for the store %s: %s. Put it under [history.stores] in the node.toml of every full node, "+
			"and restart them one at a time", ErrInvalid, name, nodeNames(lacking))
	}
	return c.operator.askOfStores(ctx, ledger.AddingStore(name))
}

// DropStore has the log take a store off its list, as soon as the others have everything. [Status] shows when that is.
func (c *Client) DropStore(ctx context.Context, name string) (seconded bool, _ error) {
	if err := checkStoreName(name); err != nil {
		return false, err
	}
	return c.operator.askOfStores(ctx, ledger.DroppingStore(name))
}

// WriteOffStore takes a store that is gone for good off the list at once. It is refused if the store had the only copy of a block.
func (c *Client) WriteOffStore(ctx context.Context, name string) (seconded bool, _ error) {
	if err := checkStoreName(name); err != nil {
		return false, err
	}
	return c.operator.askOfStores(ctx, ledger.WritingOffStore(name))
}

// WaiveStore lets leavers be released without a store that is away. The waiver ends by itself once that store has the present groups again.
func (c *Client) WaiveStore(ctx context.Context, name string) (seconded bool, _ error) {
	if err := checkStoreName(name); err != nil {
		return false, err
	}
	return c.operator.askOfStores(ctx, ledger.WaivingStore(name))
}

// SetCopies sets how many stores must have an entry before it leaves the nodes. With one, rot in that store loses entries.
func (c *Client) SetCopies(ctx context.Context, copies int) (seconded bool, _ error) {
	if copies < 1 || copies > state.MaxStores {
		return false, fmt.Errorf("%w: an entry has from 1 to %d copies", ErrInvalid, state.MaxStores)
	}
	return c.operator.askOfStores(ctx, ledger.Copying(copies))
}

func checkStoreName(name string) error {
	if !state.ValidStoreName(name) {
		return fmt.Errorf("%w: a store's name is up to 32 small letters, digits and hyphens, and begins with a letter", ErrInvalid)
	}
	return nil
}

func (c *operator) askOfStores(ctx context.Context, command ledger.Command) (seconded bool, _ error) {
	s := &submission{client: c}
	err := s.run(ctx, command)
	return s.seconded, err
}

// ofAcceptors returns the own word of each acceptor that answers in time, in order of names.
func (c *statusReader) ofAcceptors(ctx context.Context) (words []*api.StatusResponse) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	nodes := c.nodes.bestOfAll(func(n *node) bool { return n.view.Load().GetAcceptor() })
	answers := make(chan *api.StatusResponse, len(nodes))
	for _, n := range nodes {
		go func() {
			status, _ := askStatus(ctx, n) // a node that is down has no say
			answers <- status
		}()
	}
	for range nodes {
		if status := <-answers; status != nil {
			words = append(words, status)
		}
	}
	slices.SortFunc(words, func(a, b *api.StatusResponse) int { return strings.Compare(a.GetNode(), b.GetNode()) })
	return words
}

func nodeNames(words []*api.StatusResponse) string {
	var names []string
	for _, s := range words {
		names = append(names, s.GetNode())
	}
	return strings.Join(names, ", ")
}

// checkStoresForSwitch refuses the switch to protocol version 9 while it would leave a log that drops entries with too few stores.
// Most acceptors must have the same settings, since those become the log's list.
func checkStoresForSwitch(words []*api.StatusResponse) error {
	trims := slices.ContainsFunc(words, func(s *api.StatusResponse) bool {
		return s.GetProtocol() == uint32(ledger.Protocol8) && s.GetArchive().GetTrimmedBlocks() > 0
	})
	if !trims {
		return nil
	}
	sharing := map[state.StoreSettings]int{}
	var unready []*api.StatusResponse
	for _, s := range words {
		a := s.GetArchive()
		settings := state.NewStoreSettings(a.GetOwnStores(), int(a.GetOwnCopies()))
		sharing[settings]++
		if !settings.Continues() {
			unready = append(unready, s)
		} else if sharing[settings] > len(s.GetAcceptors())/2 {
			return nil
		}
	}
	refusal := fmt.Errorf("%w: from protocol version 9, entries leave the nodes only for two stores. First %s", ErrInvalid, api.SecondStoreStep)
	if len(unready) == 0 {
		return fmt.Errorf("%w. Most acceptors must be up, and have the same stores and copies", refusal)
	}
	return fmt.Errorf("%w. These have yet to: %s", refusal, nodeNames(unready))
}
