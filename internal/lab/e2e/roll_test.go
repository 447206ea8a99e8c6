package e2e

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/node/config"
)

// probe returns nil if a node answers 200 at a path of its metrics port.
func (s *story) probe(name, path string) error {
	settings, err := config.Read(s.node(name).Config)
	s.must(err)
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+settings.Metrics.Listen+path, nil)
	s.must(err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if why, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s with %s", name, path, why)
	}
	return nil
}

func TestARollThatErasesEachDiskAndWaitsForAProbeLosesNothing(t *testing.T) {
	for _, gate := range []string{"/readyz", "/safe-to-stop"} {
		t.Run(gate[1:], func(t *testing.T) {
			s := beginWith(t, dev.Options{Acceptors: 3, Spares: 1}, 100)
			for _, name := range []string{"n1", "n2", "n3", "n4"} {
				s.await(func() error { return s.probe(name, gate) })
			}
			for _, step := range [][2]string{{"n1", "n2"}, {"n2", "n3"}, {"n3", "n1"}} {
				name, next := step[0], step[1]
				s.erase(name)
				if s.probe(next, "/safe-to-stop") == nil {
					t.Fatalf("%s is called safe to stop just after %s has died", next, name)
				}
				s.start(name)
				s.await(func() error { return s.probe(name, gate) })
			}
			s.end("")
		})
	}
}
