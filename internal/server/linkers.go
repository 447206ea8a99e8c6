package server

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	plainLookupsFile = "plain-lookups"
	// A system is listed for plainLookupsFor after its last such lookup, whose time is noted again only after plainLookupsEvery.
	plainLookupsFor   = 7 * 24 * time.Hour
	plainLookupsEvery = time.Hour
)

// plainLookups notes the systems that look patients up without following links. A link would have their lookups refused,
// so operators see the list before they allow any. Only the root key makes certificates, which bounds the list.
type plainLookups struct {
	folder  *disk.Folder // nil if the node saves none
	logger  *slog.Logger
	unsaved await.Signal

	mu     sync.Mutex
	latest map[string]plainLookup // by name
}

type plainLookup struct {
	name string
	time uint64 // in Unix milliseconds
}

func (l *plainLookup) Code(c *ledger.Codec) {
	c.String(&l.name)
	ledger.Uint64(c, &l.time)
}

// loadPlainLookups reads what was saved. No failure stops the node, which notes each system again at its next lookup.
func loadPlainLookups(folder *disk.Folder, logger *slog.Logger) *plainLookups {
	p := &plainLookups{folder: folder, logger: logger, unsaved: await.NewSignal(), latest: map[string]plainLookup{}}
	if folder == nil {
		return p
	}
	saved, whole, err := disk.ReadItems[plainLookup](*folder, plainLookupsFile)
	if err != nil || !whole && len(saved) > 0 {
		logger.Warn("damage found on the disk", "what", plainLookupsFile, "err", err)
	}
	for _, one := range saved {
		p.latest[one.name] = *one
	}
	return p
}

// millisAgo returns the Unix time that long before now.
func millisAgo(now time.Time, d time.Duration) uint64 { return uint64(max(0, now.Add(-d).UnixMilli())) }

// note passes over the keys of consumers' records, which are never linked.
func (p *plainLookups) note(ctx context.Context, req *api.LookupRequest, now time.Time) {
	if req.Links || strings.HasPrefix(req.Key, api.RecordKeyPrefix) {
		return
	}
	name := state.LinkerName(caller(ctx).Hospital, caller(ctx).Name)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest[name].time < millisAgo(now, plainLookupsEvery) {
		p.latest[name] = plainLookup{name, millisAgo(now, 0)}
		p.unsaved.Raise()
	}
}

// recent returns those of the last week, in order of name.
func (p *plainLookups) recent(now time.Time) (recent []*plainLookup) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.latest, func(_ string, l plainLookup) bool { return l.time < millisAgo(now, plainLookupsFor+plainLookupsEvery) })
	for _, l := range p.latest {
		recent = append(recent, &l)
	}
	slices.SortFunc(recent, func(a, b *plainLookup) int { return cmp.Compare(a.name, b.name) })
	return recent
}

// keepSaving writes each change to the folder, until ctx ends. No lookup waits for that, and the next change makes up for a failure.
func (p *plainLookups) keepSaving(ctx context.Context) {
	for p.folder != nil {
		select {
		case <-p.unsaved:
		case <-ctx.Done():
			if len(p.unsaved) == 0 {
				return
			}
			continue
		}
		if err := disk.ReplaceItems(*p.folder, plainLookupsFile, p.recent(time.Now())...); err != nil {
			p.logger.Warn("a restart would forget which systems look up without links", "err", err)
		}
		await.Sleep(ctx, time.Second)
	}
}

// Linkers answers from what this node has, with no need of a quorum, since every member is asked.
func (s *adminServer) Linkers(context.Context, *api.LinkersRequest) (*api.LinkersResponse, error) {
	status := s.node.Status()
	res, membership := &api.LinkersResponse{Height: uint64(status.Committed.Height)}, status.Membership
	for _, l := range membership.Linkers {
		res.Allowed = append(res.Allowed, &api.Linker{Name: l.Name, PerDay: l.PerDay})
	}
	for _, ask := range membership.LinkerAsks() {
		res.Asked = append(res.Asked, &api.Linker{Name: ask.Linker.Name, PerDay: ask.Linker.PerDay, AskedBy: ask.Hospital})
	}
	for _, l := range s.plainLookups.recent(time.Now()) {
		res.PlainLookups = append(res.PlainLookups, &api.PlainLookup{Name: l.name, UnixMs: l.time})
	}
	return res, nil
}
