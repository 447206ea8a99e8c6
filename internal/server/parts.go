package server

import (
	"cmp"
	"net"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/container"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/peer/handshake"
)

// A server is the parts that [Serve] runs or routes calls to.
type server struct {
	*host
	activity     *activity
	commits      *commitKeeper
	rights       *rights
	freshness    *freshness
	rosterKeeper *rosterKeeper
	appends      *appendServer
	admin        *adminServer
	keeper       keeper
	forwarder    forwarder
	gate         *gate
}

// assemble makes every part. A part refers only to parts that are made before it.
func assemble(config *Config) *server {
	host := newHost(config)

	// What every kind of call needs.
	activity := &activity{host: host, oneBranch: config.OneBranch, used: await.NewSignal()}
	activity.service.Store(newService())
	quotas := &quotas{host: host, noisy: cmp.Or(config.Noisy, new(budget.Noisy))}
	quotas.usages = cmp.Or(config.usages, newUsages(cmp.Or(config.MemoryBytes, budget.DefaultMemoryBytes)))
	quotas.meters = newMeters(config.Rates, quotas.noisy)
	commits := &commitKeeper{host: host, activity: activity, cover: newCoverer(host, config.Hurrier), kept: cmp.Or(config.Kept, kept.New())}
	commits.keptFolder = kept.Open(commits.kept, config.KeptDir, host.lineage.ID())
	rights := &rights{host: host, activity: activity, shutOuts: cmp.Or(config.ShutOuts, new(budget.ShutOuts))}
	rights.renewals = loadRenewals(config.Folder, config.Logger)
	rights.loadOrders(config.Folder)
	pacer := &readPacer{host: host, activity: activity, quotas: quotas, reads: newReadQueue(config.Spare)}
	freshness := &freshness{host: host, activity: activity, commits: commits, rights: rights, barriers: config.Barriers, hurrier: config.Hurrier}

	// The handlers.
	heads := &headServer{host: host, activity: activity, quotas: quotas, commits: commits, freshness: freshness, addAnchor: config.AddAnchor}
	reads := &readServer{host: host, activity: activity, quotas: quotas, commits: commits, pacer: pacer, freshness: freshness}
	lookups := &lookupServer{host: host, quotas: quotas, pacer: pacer, freshness: freshness, reads: reads}
	reads.lookups = lookups // the one exception: a read that asks for `whole` is limited as a lookup is
	lookups.outside.gainsPerHour = func() int { return host.node.Status().Membership.Limits.Count(state.LimitGains, config.GainsPerHour) }
	statuses := &statusServer{
		host: host, activity: activity, freshness: freshness, archive: config.Archive, unanswered: config.Unanswered,
		caughtUp: config.CaughtUp, volume: config.Volume,
	}
	statuses.endorsements = &endorsementFetcher{host: host, last: new(endorsed)}
	appends := &appendServer{host: host, activity: activity, quotas: quotas, commits: commits, rights: rights, freshness: freshness}
	appends.packer = appends.newPacker(config)
	host.upstream.packerCrowding = appends.packer.Crowding
	appends.news = &newsDesk{host: host, quotas: quotas, heads: heads, statuses: statuses, editions: map[string]*edition{}}
	admin := &adminServer{
		host: host, activity: activity, quotas: quotas, commits: commits, rights: rights, freshness: freshness,
		evidence: config.Evidence, exports: make(chan struct{}, maxExports),
	}
	keeper := keeper{
		host: host, activity: activity, quotas: quotas, pacer: pacer, freshness: freshness,
		rights: rights, records: config.Disclosures, searches: make(chan struct{}, 1),
	}
	stored := &lightReader{host: host, quotas: quotas, freshness: freshness}
	forwarder := forwarder{
		stored: stored, charted: &lightLookups{lightReader: stored, pacer: pacer, digest: config.Digest},
		host: host, activity: activity, quotas: quotas, commits: commits, pacer: pacer, freshness: freshness,
		heads: heads, reads: reads, lookups: lookups, statuses: statuses, appendHandler: appends, admin: admin,
	}

	gate := &gate{host: host, activity: activity, quotas: quotas, rights: rights, freshness: freshness, appends: appends}
	gate.staleness = &staleness{host: host, activity: activity, freshness: freshness, bound: config.OthersStaleFor}
	gate.places = newPlaces(cmp.Or(config.yieldAfter, yieldAfter))
	gate.connLimiter = connLimiter{
		usages:     quotas.usages,
		places:     gate.places,
		barred:     rights.barred,
		noisy:      quotas.noisy,
		handshakes: handshake.New(container.Files(8, maxPendingHandshakes), hangUp),
		files:      &fileShare{room: cmp.Or(config.files, callersFiles())},
		inside:     map[net.Conn]entrant{},
	}
	return &server{
		host: host, activity: activity, commits: commits, rights: rights, freshness: freshness,
		rosterKeeper: &rosterKeeper{host: host, commits: commits},
		appends:      appends, admin: admin, keeper: keeper, forwarder: forwarder, gate: gate,
	}
}
