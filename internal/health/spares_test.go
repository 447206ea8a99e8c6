package health

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
)

func TestTheStatusAdvisesNoSpareThatWouldGiveAHospitalMostSeats(t *testing.T) {
	// A letter is a node's hospital, and a capital is a node that is down.
	for _, c := range []struct {
		seats, spares string
		advice        []string
	}{
		{"abC", "ad", []string{"n3=n5"}},
		{"abC", "cd", []string{"n3=n4"}},
		{"abC", "a", []string{"another hospital's spare"}},
		{"abcDE", "aab", []string{"n4=n6", "n5=n8"}},
	} {
		view := &api.StatusResponse{Node: "n1", Leader: "n1", Fresh: true}
		for i, letter := range strings.Split(c.seats+c.spares, "") {
			name, hospital, seated := fmt.Sprint("n", i+1), strings.ToLower(letter), i < len(c.seats)
			view.Members = append(view.Members, &api.Member{Name: name, Hospital: hospital, Acceptor: seated, Matchmaker: seated})
			view.Peers = append(view.Peers, &api.Peer{Name: name, Alive: letter == hospital})
			if !seated {
				view.Spares = append(view.Spares, name)
			}
		}
		verdict := OneWord(view)
		for _, p := range view.Peers {
			verdict.faulty[p.Name] = !p.Alive
		}
		advice := verdict.Describe().Advice
		for i, want := range c.advice {
			if len(advice) != len(c.advice) || !strings.Contains(advice[i], want) {
				t.Errorf("with seats %s and spares %s, the advice is %q, want %q", c.seats, c.spares, advice, want)
			}
		}
	}
}
