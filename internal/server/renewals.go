package server

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	renewalsFile = "renewals"
	// saveRenewalsEvery bounds how often the file is written while new keys keep arriving.
	saveRenewalsEvery = time.Second
)

// renewals is the rights in each key's latest certificate, among those that this node has been shown.
// An older certificate is refused if the latest took a right away. Only the root key makes certificates, which bounds their number.
type renewals struct {
	folder  *disk.Folder // nil if the node saves none
	logger  *slog.Logger
	unsaved await.Signal

	mu     sync.RWMutex
	latest map[ledger.Key]*renewal // a value never changes
}

type renewal struct {
	rights enrol.Identity // of which the key and the rights are saved
	issued uint64         // the certificate's NotBefore, in Unix seconds
}

// A savedRenewal is a renewal as the file has it.
type savedRenewal struct {
	key    ledger.Key
	issued uint64
	rights string // their names, joined by commas
}

func (s *savedRenewal) Code(c *ledger.Codec) {
	s.key.Code(c)
	ledger.Uint64(c, &s.issued)
	c.String(&s.rights)
}

// loadRenewals reads what was saved. No failure stops the node, which learns each certificate again when it is next shown.
func loadRenewals(folder *disk.Folder, logger *slog.Logger) *renewals {
	r := &renewals{folder: folder, logger: logger, unsaved: await.NewSignal(), latest: map[ledger.Key]*renewal{}}
	if folder == nil {
		return r
	}
	saved, whole, err := disk.ReadItems[savedRenewal](*folder, renewalsFile)
	if err != nil || !whole && len(saved) > 0 {
		logger.Warn("damage found on the disk", "what", renewalsFile, "err", err)
	}
	for _, one := range saved {
		id := enrol.Identity{Key: one.key}
		if id.SetRights(strings.Split(one.rights, ",")) == nil {
			r.latest[one.key] = &renewal{id, one.issued}
		}
	}
	return r
}

// check notes the caller's certificate, and fails if a later one of its key has fewer rights.
func (r *renewals) check(c *call) error {
	if c.certificate == nil {
		return nil
	}
	issued := uint64(max(0, c.certificate.NotBefore.Unix()))
	r.mu.RLock()
	latest := r.latest[c.caller.Key]
	r.mu.RUnlock()
	switch {
	case latest == nil || latest.issued < issued:
		r.note(&renewal{c.caller, issued})
	case latest.issued > issued && c.caller.LosesRightsTo(latest.rights):
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the certificate of %s has been replaced by one that gives only %s: use that one",
			c.caller.Name, strings.Join(latest.rights.Rights(), ",")))
	}
	return nil
}

func (r *renewals) note(shown *renewal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if latest := r.latest[shown.rights.Key]; latest == nil || latest.issued < shown.issued {
		r.latest[shown.rights.Key] = shown
		r.unsaved.Raise()
	}
}

// keepSaving writes each change to the folder, until ctx ends. No call waits for that.
func (r *renewals) keepSaving(ctx context.Context) {
	if r.folder == nil {
		return
	}
	for failing := false; ; await.Sleep(ctx, saveRenewalsEvery) {
		select {
		case <-r.unsaved:
		case <-ctx.Done():
			if len(r.unsaved) == 0 {
				return
			}
		}
		err := r.save()
		if ctx.Err() != nil {
			return
		} else if err != nil && !failing {
			r.logger.Warn("the keys' latest certificates are not being saved, so a restart would forget them", "err", err)
		}
		failing = err != nil
		if failing {
			r.unsaved.Raise()
		}
	}
}

func (r *renewals) save() error {
	r.mu.RLock()
	latest := slices.Collect(maps.Values(r.latest))
	r.mu.RUnlock()
	all := make([]*savedRenewal, len(latest))
	for i, one := range latest {
		all[i] = &savedRenewal{one.rights.Key, one.issued, strings.Join(one.rights.Rights(), ",")}
	}
	slices.SortFunc(all, func(a, b *savedRenewal) int { return slices.Compare(a.key[:], b.key[:]) })
	return disk.ReplaceItems(*r.folder, renewalsFile, all...)
}
