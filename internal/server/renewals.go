package server

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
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
	// renewalsFile has each key's rights, as release 55d34d04 reads them. certificatesFile has the proof, which other nodes need.
	renewalsFile     = "renewals"
	certificatesFile = "certificates"
	// saveRenewalsEvery bounds how often the file is written while new keys keep arriving.
	saveRenewalsEvery = time.Second
)

// renewals is the rights in each key's latest certificate, among those that any node has been shown (renewals_share.go).
// An older certificate is refused if the latest took a right away. Only the root key makes certificates, which bounds their number.
type renewals struct {
	folder  *disk.Folder // nil if the node saves none
	logger  *slog.Logger
	unsaved await.Signal
	saving  await.Mutex

	run           uint64 // is drawn at each start
	unshared      await.Signal
	exchanged     chan struct{} // is closed once another node has said what it knows
	noteExchanged func()

	mu     sync.RWMutex
	latest map[ledger.Key]*renewal // a value never changes
	held   map[string]bool         // the encodings of those
	serial uint64                  // counts the changes of this run
}

type renewal struct {
	rights enrol.Identity // of which the key and the rights are saved
	issued uint64         // the certificate's NotBefore, in Unix seconds

	encoded []byte // the certificate; nil if an earlier release saved only its rights
	serial  uint64
}

// A savedCertificate is in DER.
type savedCertificate struct{ encoded []byte }

func (s *savedCertificate) Code(c *ledger.Codec) { c.Bytes(&s.encoded) }

func issuedAt(certificate *x509.Certificate) uint64 {
	return uint64(max(0, certificate.NotBefore.Unix()))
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

// loadRenewals reads what was saved. No failure stops the node, which learns the certificates again from the others.
func loadRenewals(folder *disk.Folder, logger *slog.Logger) *renewals {
	r := &renewals{folder: folder, logger: logger, unsaved: await.NewSignal(), latest: map[ledger.Key]*renewal{}, held: map[string]bool{}}
	r.run, r.unshared, r.exchanged = rand.Uint64(), await.NewSignal(), make(chan struct{}) //nolint:gosec // no secret
	r.noteExchanged = sync.OnceFunc(func() { close(r.exchanged) })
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
			r.latest[one.key] = &renewal{rights: id, issued: one.issued}
		}
	}
	certificates, _, _ := disk.ReadItems[savedCertificate](*folder, certificatesFile) // the rights are known without them
	for _, one := range certificates {
		certificate, err := x509.ParseCertificate(one.encoded)
		if err != nil {
			continue
		}
		if id, err := enrol.IdentityOf(certificate); err == nil {
			r.put(&renewal{rights: id, issued: issuedAt(certificate), encoded: one.encoded})
		}
	}
	return r
}

// check notes the caller's certificate, and fails if a later one of its key has fewer rights.
func (r *renewals) check(c *call) error {
	if c.certificate == nil {
		return nil
	}
	issued := issuedAt(c.certificate)
	r.mu.RLock()
	latest := r.latest[c.caller.Key]
	r.mu.RUnlock()
	switch {
	case latest.yieldsTo(issued):
		r.note(&renewal{rights: c.caller, issued: issued, encoded: c.certificate.Raw})
	case latest.issued > issued && c.caller.LosesRightsTo(latest.rights):
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the certificate of %s has been replaced by one that gives only %s: use that one",
			c.caller.Name, strings.Join(latest.rights.Rights(), ",")))
	}
	return nil
}

// yieldsTo reports whether a certificate of some date would add to what is known of a key, which is nothing if known is nil.
func (known *renewal) yieldsTo(issued uint64) bool {
	return known == nil || known.issued < issued || known.issued == issued && known.encoded == nil
}

func (r *renewals) isNews(key ledger.Key, issued uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.latest[key].yieldsTo(issued)
}

// holds reports whether a certificate is some key's latest. Each node sends all that it has to a new partner, and to parse those takes a hundred times as long.
func (r *renewals) holds(encoded []byte) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(encoded) > 0 && r.held[string(encoded)]
}

func (r *renewals) note(shown *renewal) {
	if r.put(shown) {
		r.unsaved.Raise()
		r.unshared.Raise()
	}
}

func (r *renewals) put(shown *renewal) (news bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	news = r.latest[shown.rights.Key].yieldsTo(shown.issued)
	if news {
		if old := r.latest[shown.rights.Key]; old != nil {
			delete(r.held, string(old.encoded))
		}
		r.held[string(shown.encoded)] = true
		r.serial++
		shown.serial, r.latest[shown.rights.Key] = r.serial, shown
	}
	return news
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
	if r.folder == nil {
		return nil
	}
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.RLock()
	latest := slices.Collect(maps.Values(r.latest))
	r.mu.RUnlock()
	all := make([]*savedRenewal, len(latest))
	var certificates []*savedCertificate
	for i, one := range latest {
		if one.encoded != nil {
			certificates = append(certificates, &savedCertificate{one.encoded})
		}
		all[i] = &savedRenewal{one.rights.Key, one.issued, strings.Join(one.rights.Rights(), ",")}
	}
	slices.SortFunc(all, func(a, b *savedRenewal) int { return slices.Compare(a.key[:], b.key[:]) })
	return cmp.Or(disk.ReplaceItems(*r.folder, renewalsFile, all...), disk.ReplaceItems(*r.folder, certificatesFile, certificates...))
}
