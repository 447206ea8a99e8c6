package server_test

import (
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
)

func TestAnOperatorShutsOutOnlyItsOwnKeysOrAtItsOwnNode(t *testing.T) {
	n := start(t) // of the hospital north
	as := func(id enrol.Identity) *caller { return n.with(enroltest.Credentials(t, n.authority, id), true) }
	for _, c := range []struct {
		by, of   string
		operator bool
		then     int
	}{{"north", "south", false, 503}, {"south", "south", false, 503}, {"east", "south", false, 200}, {"north", "north", true, 200}} {
		operator := as(enrol.Identity{Name: "operator", Hospital: c.by, Operator: true})
		noisy := as(enrol.Identity{Name: "noisy", Hospital: c.of, Reader: true, Operator: c.operator})
		for _, order := range []struct {
			seconds uint32
			then    int
		}{{60, c.then}, {0, 200}} {
			_, err := operator.admin.ShutOut(t.Context(), &api.ShutOutRequest{Key: noisy.credentials.Key[:], Seconds: order.seconds})
			n.must(err)
			noisy.post("Log/Members", `{}`, order.then)
		}
	}
	as(enrol.Identity{Name: "writer", Hospital: "north", Writer: true}).post("Admin/ShutOut", `{}`, 403)
}
