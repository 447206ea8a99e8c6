package dev

import (
	"context"
	"errors"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	ownSystem = "dev"
	// secondOperator seconds what the cluster's own profile asks for.
	secondOperator = "dev.second"
	linksPerDay    = 1_000_000
)

// AllowOwnLinks lets the cluster's own profile link, unless the log is too old for links, or already says who may make them.
func (c *Cluster) AllowOwnLinks(ctx context.Context) error {
	var wanted bool
	err := withClient(ctx, c.ProfilePath(), func(own *client.Client) error {
		status, err := own.Status(ctx)
		if err != nil || status.Protocol < ledger.Protocol9 {
			return err
		}
		linkers, err := own.Linkers(ctx)
		wanted = err == nil && (len(linkers.Systems) == 0 || linkers.Systems[0].AskedBy != "")
		return err
	})
	if !wanted {
		return err
	}
	return c.AllowLinks(ctx, hospitalOf(0), ownSystem)
}

// AllowLinks has operators of two hospitals let a system link.
func (c *Cluster) AllowLinks(ctx context.Context, hospital, system string) error {
	return c.askTwice(ctx, func(operator *client.Client) (bool, error) {
		return operator.AllowLinks(ctx, state.LinkerName(hospital, system), linksPerDay)
	})
}

// askTwice gives a command as the cluster's own operator, and then as another hospital's unless it holds already.
func (c *Cluster) askTwice(ctx context.Context, command func(*client.Client) (seconded bool, _ error)) error {
	var seconded bool
	ask := func(operator *client.Client) (err error) {
		seconded, err = command(operator)
		return err
	}
	if err := withClient(ctx, c.ProfilePath(), ask); err != nil || seconded {
		return err
	}
	second, err := c.operatorNamed(secondOperator, hospitalOf(1))
	if err != nil {
		return err
	}
	return withClient(ctx, second, ask)
}

// withClient leaves nothing beside the profile.
func withClient(ctx context.Context, path string, use func(*client.Client) error) error {
	profile, err := client.LoadProfile(path)
	if err != nil {
		return err
	}
	profile.CacheFile, profile.KeptDir = "", ""
	conn, err := client.Dial(ctx, profile, client.Options{Timeout: askTimeout})
	if err != nil {
		return err
	}
	return errors.Join(use(conn), conn.Close())
}
