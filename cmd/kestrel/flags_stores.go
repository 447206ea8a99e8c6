package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"example.com/kestrel/internal/consensus/state"
)

// storeNames are those of the stores that are given with none, in order.
var storeNames = [state.MaxStores]string{state.MainStore, "second", "third", "fourth"}

// A storesFlag takes the addresses of the archive's stores, each as URL or NAME=URL.
type storesFlag struct {
	main   *string
	others *map[string]string
	given  int
}

// addFlags adds --archive and --copies.
func (f *storesFlag) addFlags(flags *pflag.FlagSet, copies *int, usage string) {
	flags.Var(f, "archive", usage)
	// It sets Copies in [config.File], which says what that gains and why it is off.
	flags.IntVar(copies, "copies", 0, "how many stores must have an entry before it leaves the nodes; with 1, rot in that store loses entries (default 2)")
}

func (f *storesFlag) Set(text string) error {
	if f.given == state.MaxStores {
		return fmt.Errorf("a log has at most %d stores", state.MaxStores)
	}
	name, address, named := strings.Cut(text, "=")
	if !named || !state.ValidStoreName(name) { // an address has a colon before its first =
		name, address = storeNames[f.given], text
	}
	if address == "" { // as from a script's unset variable
		return errors.New("it is empty: give it a value, or leave it out")
	}
	f.given++
	if _, twice := (*f.others)[name]; twice || name == state.MainStore && *f.main != "" {
		return fmt.Errorf("the store %s is given twice", name)
	} else if name == state.MainStore {
		*f.main = address
		return nil
	}
	if *f.others == nil {
		*f.others = map[string]string{}
	}
	(*f.others)[name] = address // the settings are checked whole, in words that repeat no address
	return nil
}

// String repeats no address, since a mistaken one may be a secret. It is empty only if the flag was not given.
func (f *storesFlag) String() string { return only(f.given > 0, countStores(f.given)) }

func (*storesFlag) Type() string { return "URL" }
