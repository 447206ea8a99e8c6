package main

import (
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

// fullNodes counts the nodes that come before the scoped ones.
func (s *site) fullNodes() int { return swapAcceptors + swapSpares + s.replicas }

func (s *site) isScoped(name string) bool { return s.roleOf(name) == "scoped" }

// roleOf returns one of costRoles.
func (s *site) roleOf(name string) string {
	var number int
	_, _ = fmt.Sscanf(name, "n%d", &number) // every node is named so
	switch {
	case number <= swapAcceptors+swapSpares:
		return "seats"
	case number > s.fullNodes() && number <= s.fullNodes()+s.scoped:
		return "scoped"
	}
	return "replicas"
}

// useScoped gives each scoped hospital one client and one reader, at its own node. The checking reader takes the whole log from a full node.
// With keepClients, the load's other clients are those of hospitals that are not scoped.
func (s *site) useScoped(cluster *scratch.Cluster, load *bench.Config, keepClients bool) error {
	if s.replicas > 0 {
		load.Reader = fmt.Sprint("n", s.fullNodes())
	}
	clients := load.Clients
	if err := loadAsScoped(cluster, cluster.Scoped(), load); err != nil || !keepClients {
		return err
	}
	load.Clients, load.Via = clients, slices.Concat(load.Via, make([]string, clients-s.scoped))
	return nil
}

func loadAsScoped(cluster *scratch.Cluster, hospitals []dev.Scoped, load *bench.Config) (err error) {
	profiles := map[string]string{} // by the client's busiest hospital
	for i, hospital := range hospitals {
		profiles[bench.HospitalName(i)] = hospital.Profile
		load.Via = append(load.Via, hospital.Node)
	}
	load.Scoped, load.Clients, load.Watch = true, len(hospitals), load.Via
	load.Profile = func(busiest string) (*client.Profile, error) {
		if path, scoped := profiles[busiest]; scoped {
			return client.LoadProfile(path)
		}
		return cluster.Profile(busiest)
	}
	load.FullProfile, err = client.LoadProfile(cluster.ProfilePath())
	return err
}
