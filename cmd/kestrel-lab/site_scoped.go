package main

import (
	"fmt"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

// fullNodes counts the nodes that come before the scoped ones.
func (s *site) fullNodes() int { return swapAcceptors + swapSpares + s.replicas }

func (s *site) isScoped(name string) bool {
	var number int
	_, _ = fmt.Sscanf(name, "n%d", &number) // every node is named so
	return number > s.fullNodes() && number <= s.fullNodes()+s.scoped
}

// useScoped gives each scoped hospital one client and one reader, at its own node. The checking reader takes the whole log from a full node.
func (s *site) useScoped(cluster *scratch.Cluster, load *bench.Config) error {
	if s.replicas > 0 {
		load.Reader = fmt.Sprint("n", s.fullNodes())
	}
	return loadAsScoped(cluster, cluster.Scoped(), load)
}

func loadAsScoped(cluster *scratch.Cluster, hospitals []dev.Scoped, load *bench.Config) (err error) {
	profiles := map[string]string{} // by the client's busiest hospital
	for i, hospital := range hospitals {
		profiles[bench.HospitalName(i)] = hospital.Profile
		load.Via = append(load.Via, hospital.Node)
	}
	load.Scoped, load.Clients, load.Watch = true, len(hospitals), load.Via
	load.Profile = func(busiest string) (*client.Profile, error) { return client.LoadProfile(profiles[busiest]) }
	load.FullProfile, err = client.LoadProfile(cluster.ProfilePath())
	return err
}
