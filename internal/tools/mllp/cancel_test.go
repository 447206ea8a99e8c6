package mllp

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnOrderIsRefusedOnceItsCancellationIsInTheLog(t *testing.T) {
	for _, c := range []struct {
		log        []string
		sent, want string
	}{
		{[]string{"ORC|CA|7"}, "ORC|NW|7", "AE ZKW|0|1|north"},
		{[]string{"ORC|NW|6", "ORC|DC|7^CPOE"}, "ORC|NW|8\rORC|NW|7", "AE ZKW|1|2|north"},
		{[]string{"ORC|OC||7"}, "ORC|NW|1|7", "AE ZKW|0|1|north"},
		{[]string{"ORC|CA\rOBR|1|7"}, "ORC|NW|7", "AE ZKW|0|1|north"},
		{[]string{"ORC|NW|7", "ORC|CA|7", "ORC|CA|7"}, "ORC|NW|7", "AE ZKW|2|3|north"},
		{[]string{"ORC|NW|7", "ORC|CA|7|9"}, "ORC|NW|7|9", "append since 2"},
		{[]string{"ORC|CA|7"}, "ORC|NW|8|7", "append since 1"},
		{[]string{"ORC|CA|7"}, "ORC|RE|7", "append since 1"}, // a dispense is a fact
		{nil, "ORC|CA|7", "append since 0"},                  // the order may be older than the log
		{nil, "ORC|NW|7\rORC|CA|\"\"", "unfit"},
	} {
		x := new(fakeIndex)
		for i, segments := range c.log {
			x.add("north", strings.Replace(anOrder, "|17|", fmt.Sprintf("|%d|", i), 1)+segments)
		}
		x.wants(t, anOrder+c.sent, c.want)
	}

	x := new(fakeIndex)
	cancellation := strings.Replace(anOrder, "|17|", "|18|", 1) + "ORC|CA|7"
	x.add("south", cancellation) // of its own order 7
	x.wants(t, anOrder+"ORC|NW|7", "append since 1")
	x.add("north", anOrder+"ORC|NW|7")
	x.add("north", cancellation)
	x.add("north", cancellation)
	x.wants(t, anOrder+"ORC|NW|7", "AA ZKR|1|2|north")
}
