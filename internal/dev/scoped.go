package dev

import (
	"fmt"
	"path/filepath"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
)

// A Scoped hospital has a node that holds only the hospital's own patients.
type Scoped struct {
	Hospital string `json:"hospital"`
	Node     string `json:"node"`
	Profile  string `json:"profile,omitempty"` // of a writer, and a reader of those patients
}

// scopedHospitalOf names the hospital of the nth scoped node. No other node is ever of that hospital.
func scopedHospitalOf(nth int) string { return fmt.Sprintf("hospital-%02d", hospitalCount+nth+1) }

// Scoped lists the scoped hospitals, in order.
func (c *Cluster) Scoped() []Scoped {
	all := make([]Scoped, len(c.settings.Scoped))
	for i, s := range c.settings.Scoped {
		all[i] = Scoped{s.Hospital, s.Node, filepath.Join(c.scopedDir(s), setup.ProfileFile)}
	}
	return all
}

// EnrolLight gives a hospital a light node besides any that it has, and returns its name. It does not start the node.
func (c *Cluster) EnrolLight(hospital string) (string, error) {
	return c.enrolAnother(func(_ int, f *config.File) (string, []string) {
		f.Light = true
		f.RemoveStores()
		return hospital, append(nodeRights(false), "scoped")
	})
}

func (c *Cluster) scopedDir(s Scoped) string { return c.path(hospitalsDir, s.Hospital+".scoped") }

func (c *Cluster) writeScopedProfile(s Scoped) error {
	return c.enrolClient(c.scopedDir(s), s.Hospital+".scoped", s.Hospital, "writer", "reader", "scoped")
}
