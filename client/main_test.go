package client_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"example.com/kestrel/internal/cli/noderun"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/scratch"
)

// TestMain runs the examples against real nodes, whose profile is in KESTREL_PROFILE.
func TestMain(m *testing.M) {
	noderun.Divert()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	cluster, err := scratch.Start(ctx, dev.Options{Acceptors: 3, Spares: 1})
	if cancel(); err == nil {
		defer cluster.Remove() //nolint:errcheck // the tests are over
		err = os.Setenv("KESTREL_PROFILE", cluster.ProfilePath())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "the examples have no cluster:", err)
	}
	m.Run()
}
