package server_test

import (
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

func TestAShutOutOutlastsARestartButNotItsOperatorsKey(t *testing.T) {
	n := start(t)
	folder := &disk.Folder{FS: vfs.OS{}, Dir: t.TempDir(), Log: n.leader.Lineage.ID()}
	var core server.Node
	before, _ := n.frontOfTwoHospitals(func(c *server.Config) { c.Folder, core = folder, c.Node })
	onFolder := func(c *server.Config) { c.Folder, c.Node = folder, core }
	operator, key := before.client("north")
	kiosk := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "kiosk", Hospital: "north", Reader: true})
	deadline := time.Now().Add(time.Minute)
	until := func(what string, holds func() bool) {
		for ; !holds(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("timed out before", what)
			}
		}
	}
	until("the order is taken", func() bool { return operator.shutOut(kiosk.Key) == nil })

	reader := (&node{T: t, url: n.frontNamed("after", onFolder).address}).with(kiosk, true)
	isShutOut := func() bool { return strings.Contains(reader.refusal(api.LogMembersProcedure), "shut") }
	if !isShutOut() {
		t.Fatal("the restart has lifted the order")
	}
	n.revoke(key)
	until("the order ends", func() bool { return !isShutOut() })
}
