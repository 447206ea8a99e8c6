package faults

import (
	"slices"
	"time"

	"example.com/kestrel/internal/lab/faults/machine"
)

// Clients stands for all clients together, wherever a node's name may in a network fault.
// An operator's client is a client too. client.Options.Node ties a client to one node.
const Clients = machine.Clients

// A Link is the state of the network in one direction. The zero value is perfect.
type Link struct {
	// Cut stops all bytes. As with TCP, they are delivered if the link heals within
	// 4 s; after that the connection is reset, and they are lost. No new connection can be made.
	Cut bool
	// Refuse makes a cut known at once, as a firewall does that rejects packets: nothing waits for the link to heal.
	Refuse bool
	// Delay is added to every byte, and with it a random part of Jitter.
	Delay, Jitter time.Duration
	// Loss, from 0 to 1, is the share of writes that stall for 200 ms, as TCP does to resend.
	Loss float64
	// BytesPerSecond, unless it is 0, makes the link thin.
	BytesPerSecond int
}

// SetLink sets the state of what each of from sends to each of to, in that direction only.
func (c *Cluster) SetLink(from, to []string, link Link) error {
	return c.changeLinks(from, to, func(l *machine.Link) { *l = machine.Link(link) })
}

// Cut is a one-way partition: nothing from any of from reaches any of to.
//
// Cut(nodes, []string{Clients}) loses replies after their requests have arrived;
// follow it with Reset, or the replies come when it heals.
func (c *Cluster) Cut(from, to []string) error {
	return c.changeLinks(from, to, func(l *machine.Link) { l.Cut = true })
}

// Partition cuts each side from every other, both ways, on top of any other cuts.
// Whoever is on no side reaches all, which makes a partition partial. That goes for
// Clients too, and for nodes that are added later.
func (c *Cluster) Partition(sides ...[]string) error {
	for i, side := range sides {
		if err := c.Cut(side, slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...))); err != nil {
			return err
		}
	}
	return nil
}

// Reset breaks every connection between one of a and one of b, and loses what was on its way.
func (c *Cluster) Reset(a, b []string) error {
	return c.conditions.Change(func(all *machine.Conditions) {
		for _, route := range slices.Concat(routes(a, b), routes(b, a)) {
			all.Resets[route]++
		}
	})
}

// HealNetwork makes every link perfect.
func (c *Cluster) HealNetwork() error {
	return c.conditions.Change(func(all *machine.Conditions) { clear(all.Links) })
}

func (c *Cluster) changeLinks(from, to []string, change func(*machine.Link)) error {
	return c.conditions.Change(func(all *machine.Conditions) {
		for _, route := range routes(from, to) {
			link := all.Links[route]
			change(&link)
			all.Links[route] = link
		}
	})
}

func routes(from, to []string) (all []machine.Route) {
	for _, a := range from {
		for _, b := range to {
			all = append(all, machine.RouteOf(a, b))
		}
	}
	return all
}
