package server_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/server"
)

func TestAHospitalsClientsCannotKeepItsNodeOut(t *testing.T) {
	n := start(t, func(c *server.Config) { c.SetPlaces(16, 2, time.Hour) })
	n.system("north").openPacks()
	n.system("north").openPacks()
	_, err := n.system("north").dialPacks()
	n.wantReason(err, api.Reason_REASON_BUSY)
	if !strings.Contains(err.Error(), "busy: the hospital is at this node's limit on pack streams") {
		t.Error(err)
	}
	n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "r1", Hospital: "north", Node: true}), true).openPacks()
}

func TestAnIdlePackStreamGivesUpItsPlace(t *testing.T) {
	n := start(t, func(c *server.Config) { c.SetPlaces(16, 2, time.Nanosecond) })
	c := n.system("north")
	idle := c.openPacks()
	n.eventually("a second stream gets in", func() bool {
		_, err := c.dialPacks()
		return err == nil
	})
	n.eventually("the first ends", func() bool {
		_, err := idle.Receive()
		return err != nil
	})
}

func TestAnIdleStreamOfEntriesGivesUpItsPlaceAndIsToldWhy(t *testing.T) {
	n := start(t, func(c *server.Config) { c.SetPlaces(16, 2, time.Nanosecond) })
	c := n.system("north")
	idle := c.open()
	n.eventually("a second stream gets in", func() bool {
		stream, err := c.log.AppendStream(t.Context())
		if err == nil {
			_, err = stream.Receive()
		}
		return err == nil
	})
	var err error
	for err == nil {
		_, err = idle.Receive()
	}
	n.wantReason(err, api.Reason_REASON_BUSY)
}

func TestAnIdleConnectionGivesUpItsPlace(t *testing.T) {
	n := start(t, func(c *server.Config) { c.SetPlaces(2, 2, time.Nanosecond) })
	c := n.system("north")
	for range 3 {
		n.eventually("one more connection gets in", func() bool { return answer(c.begin(postHead("Log/Members", 0))) == http.StatusOK })
	}
}

func TestAConnectionTooManyIsToldWhyAndNoShutOutIsAdvised(t *testing.T) {
	noisy := new(budget.Noisy)
	n := start(t, func(c *server.Config) {
		c.SetPlaces(2, 2, time.Hour)
		c.Noisy = noisy
	})
	first := n.system("north")
	first.post("Log/Members", `{}`, http.StatusOK)
	for _, http2 := range []bool{false, true} {
		n.with(first.credentials, http2).post("Log/Append", order(1, "one"), http.StatusTooManyRequests, "REASON_BUSY", "limit on connections")
	}
	if said := strings.Join(noisy.Problems(), "\n"); !strings.Contains(said, "limit on connections") || strings.Contains(said, "shut-out") {
		t.Errorf("the status says %q", said)
	}
}

func TestClientsCannotTakeEveryFile(t *testing.T) {
	const files, forClients = 16, 12
	n := start(t, func(c *server.Config) {
		c.SetPlaces(1024, 1024, time.Hour)
		c.SetFiles(files)
	})
	north, admitted := n.system("north"), 0
	for admitted < files && answer(north.begin(postHead("Log/Members", 0))) == http.StatusOK {
		admitted++
	}
	if admitted == 0 || admitted > forClients {
		t.Fatalf("%d connections were let in", admitted)
	}
	n.system("south").post("Log/Members", `{}`, http.StatusTooManyRequests, "REASON_BUSY", "limit on open files")
	n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "r1", Hospital: "north", Node: true}), true).openPacks()
}

func TestAnIdleConnectionGivesUpItsFile(t *testing.T) {
	n := start(t, func(c *server.Config) {
		c.SetPlaces(1024, 1024, time.Nanosecond)
		c.SetFiles(8)
	})
	c := n.system("north")
	for range 24 {
		n.eventually("one more connection gets in", func() bool { return answer(c.begin(postHead("Log/Members", 0))) == http.StatusOK })
	}
}
