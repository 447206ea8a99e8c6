package server

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/feed"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A host is the node that the server answers for. Every part of the server embeds the same host.
// The host's methods only ask the node: state that a call changes belongs to a part.
type host struct {
	openStreams atomic.Uint32 // of entries; a drain waits for their clients to move
	lightNodes  sync.Map      // the keys of the nodes that have asked about a feed, which only a light node does

	credentials  *enrol.Credentials
	lineage      *ledger.Lineage
	holder       *holder.Holder
	blocks       Log
	index        Index
	scopes       Scopes
	held         Held
	isFar        func(ledger.Height) bool
	charts       Charts
	feeds        feed.Source
	light        *light.Node
	prover       pack.Prover
	excerpts     pack.Excerpts
	readExcerpts ExcerptReader
	feeders      sync.Map // each open feed's *feeder
	node         Node
	forkDetector ForkDetector
	upstream     *upstream
	roster       *Roster
	gatewayOnly  bool
	stallTimeout time.Duration
	recorder     recorder
	disclosures  *disclosure.Recorder
	logger       *slog.Logger
	logs         rate.Sometimes // for what a caller can cause

	plainLookups, outlineReaders *oldCallers
}

func newHost(config *Config) *host {
	h := &host{
		credentials:  config.Credentials,
		lineage:      config.Lineage,
		holder:       config.Holder,
		blocks:       config.Log,
		index:        config.Index,
		scopes:       config.Scopes,
		held:         config.Held,
		charts:       config.Charts,
		feeds:        config.Feeds,
		readExcerpts: config.Excerpts,
		light:        config.Light,
		isFar:        config.IsFar,
		node:         config.Node,
		forkDetector: config.ForkDetector,
		upstream:     newUpstream(config),
		roster:       config.Roster,
		gatewayOnly:  config.GatewayOnly,
		stallTimeout: cmp.Or(config.stallTimeout, stallTimeout),
		recorder:     recorder{config.Disclosures},
		disclosures:  config.Disclosures,
		plainLookups: loadOldCallers(config.Folder, plainLookupsFile, config.Logger),
		logger:       config.Logger,
		logs:         rate.Sometimes{First: firstLogLines, Interval: logEvery},
	}
	h.outlineReaders = loadOldCallers(config.Folder, outlineReadersFile, config.Logger)
	h.excerpts.Shared = h.sharedByFeeds
	h.upstream.oneWordWillDo = h.oneHospitalVotes
	return h
}
