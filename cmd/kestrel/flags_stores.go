package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"example.com/kestrel/internal/node/config"
)

// addStoreFlags adds the flags that give the archive its other stores, and its number of copies.
func addStoreFlags(flags *pflag.FlagSet, stores *map[string]string, copies *int) {
	flags.Var((*storesFlag)(stores), "store", "another store of the archive, as `NAME=URL`; it may be repeated")
	// It sets Copies in [config.File], which says what that gains and why it is off.
	flags.IntVar(copies, "copies", 0, "how many stores must have an entry before it leaves the nodes; with 1, rot in that store loses entries (default 2)")
}

// A storesFlag is addresses by name. It does not split at commas, which an address may have.
type storesFlag map[string]string

func (f *storesFlag) Set(text string) error {
	name, address, ok := strings.Cut(text, "=")
	if !ok {
		return errors.New("it must be NAME=URL")
	} else if err := config.CheckStore(name, address); err != nil {
		return err
	} else if _, twice := (*f)[name]; twice {
		return fmt.Errorf("the store %s is given twice", name)
	}
	if *f == nil {
		*f = storesFlag{}
	}
	(*f)[name] = address
	return nil
}

func (f *storesFlag) String() string { return strings.Join(slices.Sorted(maps.Keys(*f)), ",") }

func (*storesFlag) Type() string { return "store" }
