package main

import (
	"errors"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugPlainReadersAreGivenConsumersRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.instance("consume warehouse " + startKafka(t).flags())
	c.caughtUp("warehouse")
	var broken error
	if strings.HasPrefix(c.run("", "read --fresh --raw").exits(0).stdout, "kestrel-consumer/") {
		broken = errors.New("a record stands among the orders")
	}
	knownbug.Expect(t, broken, "among the orders")
}
