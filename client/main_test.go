package client_test

import (
	"context"
	"errors"
	"log"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli/noderun"
	"example.com/kestrel/internal/tools/scratch"
)

// A test in which a step must succeed within a few seconds does not call t.Parallel. On one busy processor the others would starve it.

// TestMain runs the examples against real nodes, whose profile is in KESTREL_PROFILE.
func TestMain(m *testing.M) {
	noderun.Divert()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	cluster, err := scratch.Start(ctx, dev.Options{Acceptors: 3, Spares: 1})
	if cancel(); err == nil {
		err = os.Setenv("KESTREL_PROFILE", cluster.ProfilePath())
	}
	code := 1
	if err == nil {
		code = m.Run()
		// Every client has been closed by now, and must have left nothing running.
		err = errors.Join(cluster.Remove(), goleak.Find())
	}
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}
