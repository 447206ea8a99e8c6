package server

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	plainLookupsFile   = "plain-lookups"
	outlineReadersFile = "outline-readers"

	// A system is listed for oldCallersFor after its last such call, whose time is noted again only after oldCallersEvery.
	oldCallersFor   = 7 * 24 * time.Hour
	oldCallersEvery = time.Hour
)

// oldCallers notes the systems that make some call in a form that a command of the operators would end.
// Only the root key makes certificates, which bounds the list.
type oldCallers struct {
	folder  *disk.Folder // nil if the node saves none
	file    string
	logger  *slog.Logger
	unsaved await.Signal

	mu     sync.Mutex
	latest map[string]oldCaller // by name
}

type oldCaller struct {
	name string
	time uint64 // in Unix milliseconds
}

func (l *oldCaller) Code(c *ledger.Codec) {
	c.String(&l.name)
	ledger.Uint64(c, &l.time)
}

// loadOldCallers reads what was saved. No failure stops the node, which notes each system again at its next call.
func loadOldCallers(folder *disk.Folder, file string, logger *slog.Logger) *oldCallers {
	p := &oldCallers{folder: folder, file: file, logger: logger, unsaved: await.NewSignal(), latest: map[string]oldCaller{}}
	if folder == nil {
		return p
	}
	saved, whole, err := disk.ReadItems[oldCaller](*folder, file)
	if err != nil || !whole && len(saved) > 0 {
		logger.Warn("damage found on the disk", "what", file, "err", err)
	}
	for _, one := range saved {
		p.latest[one.name] = *one
	}
	return p
}

// millisAgo returns the Unix time that long before now.
func millisAgo(now time.Time, d time.Duration) uint64 { return uint64(max(0, now.Add(-d).UnixMilli())) }

func (p *oldCallers) note(ctx context.Context, now time.Time) {
	name := state.LinkerName(caller(ctx).Hospital, caller(ctx).Name)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest[name].time < millisAgo(now, oldCallersEvery) {
		p.latest[name] = oldCaller{name, millisAgo(now, 0)}
		p.unsaved.Raise()
	}
}

// recent returns those of the last week, in order of name.
func (p *oldCallers) recent(now time.Time) (recent []*oldCaller) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.latest, func(_ string, l oldCaller) bool { return l.time < millisAgo(now, oldCallersFor+oldCallersEvery) })
	for _, l := range p.latest {
		recent = append(recent, &l)
	}
	slices.SortFunc(recent, func(a, b *oldCaller) int { return cmp.Compare(a.name, b.name) })
	return recent
}

// keepSaving writes each change to the folder, until ctx ends. No call waits for that, and the next change makes up for a failure.
func (p *oldCallers) keepSaving(ctx context.Context) {
	for p.folder != nil {
		select {
		case <-p.unsaved:
		case <-ctx.Done():
			if len(p.unsaved) == 0 {
				return
			}
			continue
		}
		if err := disk.ReplaceItems(*p.folder, p.file, p.recent(time.Now())...); err != nil {
			p.logger.Warn("a restart would forget which systems are out of date", "what", p.file, "err", err)
		}
		await.Sleep(ctx, time.Second)
	}
}

func (p *oldCallers) list(now time.Time) (systems []*api.PlainLookup) {
	for _, l := range p.recent(now) {
		systems = append(systems, &api.PlainLookup{Name: l.name, UnixMs: l.time})
	}
	return systems
}
