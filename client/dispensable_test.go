package client

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/health"
)

// ownWord is the status of one of the sound acceptors a to e, which gets no answer from some others.
func ownWord(node, unanswered string) *api.StatusResponse {
	all := strings.Split("abcde", "")
	word := &api.StatusResponse{
		Node: node, Acceptors: all, Matchmakers: all, Unanswered: strings.Split(unanswered, ""),
		Peers: []*api.Peer{{Name: node, Alive: true, Current: true, Whole: true}},
	}
	for _, name := range all {
		word.Members = append(word.Members, &api.Member{Name: name, Acceptor: true, Matchmaker: true, Standing: api.Standing_STANDING_SERVING})
	}
	return word
}

func TestOnlyMembersThatOneAcceptorReachesAreAQuorum(t *testing.T) {
	for name, check := range map[string]func(*Status) error{
		"revoke": func(s *Status) error { return health.CheckRest(s, "e", 1) },
		"remove": func(s *Status) error { return health.CheckRemovable(s, []string{"e"}) },
	} {
		for unansweredAtA, enough := range map[string]bool{"d": true, "bd": true, "bcd": false} {
			words := []*api.StatusResponse{ownWord("a", unansweredAtA), ownWord("b", "d"), ownWord("c", "d")}
			if err := checkAroundEach(words, check); (err == nil) != enough {
				t.Errorf("%s, while a does not reach %s: %v", name, unansweredAtA, err)
			}
		}
	}
}
