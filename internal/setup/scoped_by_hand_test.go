package setup

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/enrol"
)

func TestEnrollingByHandGivesTheWholeLogOnlyIfAsked(t *testing.T) {
	w := newWorld(t)
	for rights, refused := range map[string]bool{"reader": true, "node": true, "reader,scoped": false, "node,seat": false, "writer": false} {
		if err := w.CheckScope(&enrol.Request{Name: "ward"}, strings.Split(rights, ","), false); (err != nil) != refused {
			t.Errorf("%s gets %v", rights, err)
		}
	}
	w.must(w.CheckScope(&enrol.Request{Name: "ward"}, []string{"reader"}, true))
}
