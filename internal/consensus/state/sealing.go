package state

import (
	"errors"
	"slices"
	"strconv"

	"example.com/kestrel/ledger"
)

// From protocol version 9 the archive may be sealed. The log then records the id of each log key, and never the key.
//
// Invariant: a key seals objects only once a majority of the acceptors have each synced it, and have each read back
// their own wrap of it from `copies` stores. So nothing is sealed under a key that a minority could withhold.

const (
	// MaxLogKeys is a key a month for three centuries. At the bound the last key stays in use.
	MaxLogKeys = 4096
	// maxArchiveKeys bounds how often the archive key may be replaced.
	maxArchiveKeys = 256
)

// Sealing is what the log records of the archive's keys. It is zero while the archive is in the clear.
type Sealing struct {
	// ArchiveKeys is the public keys to which log keys have been wrapped, with the present one last. None is ever used again.
	ArchiveKeys []ledger.Hash
	// ClearUntil is the block in which two hospitals first sealed the archive, or 0 if its founders did.
	// A store that was marked before that block may have objects in the clear.
	ClearUntil ledger.Height
	// LogKeys has the present key last.
	LogKeys []LogKey
	// DueAt is the last block that called for a new log key.
	DueAt ledger.Height
	// StaleUntil is the last block that began an era after the archive key may have been replaced. No earlier log key seals, since a former archive key opens those.
	StaleUntil ledger.Height
	// InDoubt says that such an era does not know the archive key. Nothing is wrapped or stored until two hospitals name one.
	InDoubt bool
}

// A LogKey is the record of a key that seals objects.
type LogKey struct {
	ID     ledger.Hash
	Height ledger.Height // of the block that recorded it; 0 if it was [Reclaimed]
	Time   uint64        // of that block's change
	Era    uint64
}

// IsSealed reports whether an archive key is in force.
func (s *Sealing) IsSealed() bool { return len(s.ArchiveKeys) > 0 && !s.InDoubt }

// ForbidsClear reports whether the archive takes no more patient data in the clear.
func (s *Sealing) ForbidsClear() bool { return s.IsSealed() || s.InDoubt }

// ArchiveKey returns the public key to which log keys are wrapped, or zero.
func (s *Sealing) ArchiveKey() ledger.Hash {
	if !s.IsSealed() {
		return ledger.Hash{}
	}
	return s.ArchiveKeys[len(s.ArchiveKeys)-1]
}

// Present returns the key that seals new objects. It is zero until the log has recorded one that is not stale. A key that was [Reclaimed] never seals.
func (s *Sealing) Present() LogKey {
	if n := len(s.LogKeys); n > 0 && s.LogKeys[n-1].Height > s.StaleUntil {
		return s.LogKeys[n-1]
	}
	return LogKey{}
}

// Records reports whether the log has recorded a key.
func (s *Sealing) Records(id ledger.Hash) bool {
	return slices.ContainsFunc(s.LogKeys, func(k LogKey) bool { return k.ID == id })
}

// IsDue reports whether a block has called for a new key since the present one was recorded.
func (s *Sealing) IsDue() bool { return s.IsSealed() && s.DueAt >= s.Present().Height }

// DrawFrom returns the least date of a finding [Keyed]. A key that was drawn earlier may be known to a node that has been revoked since.
func (s *Sealing) DrawFrom() ledger.Height { return max(s.DueAt, s.Present().Height) }

// ofSealing reports whether the fact is of the archive's keys.
func (f Fact) ofSealing() bool { return f == Escrowed || f == Keyed || f == Reclaimed }

// CarriesSeal reports whether the change is one by which a recovery keeps the archive's key, or says that it cannot.
func (change *Change) CarriesSeal() bool {
	return change.Kind == Attest && (change.Finding.Fact == Rekeyed || change.Finding.Fact == Doubted)
}

// carrySeal makes such a change. Like each of a recovery's, it may be made twice.
func (r *Membership) carrySeal(f Finding, at Place) error {
	s := &r.Sealing
	switch {
	case r.Protocol < ledger.Protocol9, !at.beginsEra():
		return errors.New("only a recovery at protocol version 9 may carry the archive's key over")
	case f.Fact == Doubted:
		s.InDoubt = true
	case slices.Contains(s.ArchiveKeys, f.Marker):
	case len(s.ArchiveKeys) == maxArchiveKeys:
		s.InDoubt = true
	default:
		s.addArchiveKey(f.Marker, min(f.At, at.Height))
	}
	s.StaleUntil, s.DueAt = at.Height, at.Height
	return nil
}

// addArchiveKey makes a key the present one. The height counts only if the key is the first.
func (s *Sealing) addArchiveKey(key ledger.Hash, clearUntil ledger.Height) {
	if len(s.ArchiveKeys) == 0 {
		s.ClearUntil = clearUntil
	}
	s.ArchiveKeys = append(slices.Clip(s.ArchiveKeys), key)
}

// isLast reports whether a key is the latest that the log knows of, even if that is in doubt.
func (s *Sealing) isLast(key ledger.Hash) bool {
	return len(s.ArchiveKeys) > 0 && s.ArchiveKeys[len(s.ArchiveKeys)-1] == key
}

// isNewsOfSealing is [Membership.IsNews] for such a fact.
func (r *Membership) isNewsOfSealing(f Finding) bool {
	switch s := &r.Sealing; {
	case r.Protocol < ledger.Protocol9, f.Marker == ledger.Hash{}, f.Store != "":
		return false
	case f.Fact == Escrowed:
		return !s.ForbidsClear()
	case !s.IsSealed(), r.ReadsBack(), s.Records(f.Marker), f.At < s.DueAt:
		return false
	case f.Fact == Reclaimed: // anyone who can write to a store can plant such keys, so they may not use up the list
		return len(s.LogKeys) < MaxLogKeys/2
	default:
		return f.At >= s.DrawFrom() && len(s.LogKeys) < MaxLogKeys
	}
}

// attest records a finding that is news.
func (s *Sealing) attest(change *Change, at Place) {
	id := change.Finding.Marker
	switch change.Finding.Fact {
	case Escrowed:
		s.ArchiveKeys, s.DueAt = []ledger.Hash{id}, at.Height
	case Keyed:
		s.LogKeys = append(slices.Clip(s.LogKeys), LogKey{id, at.Height, change.Time, at.Charter.Round.Generation.Era()})
	default:
		s.LogKeys = slices.Concat([]LogKey{{ID: id}}, s.LogKeys)
	}
}

// noteRevocations calls for a new log key if a node that may know the present one has been revoked since the earlier membership.
func (r *Membership) noteRevocations(before *Membership, at ledger.Height) {
	if !r.Sealing.IsSealed() {
		return
	}
	for _, v := range r.Revoked {
		if r.IsRevoked(v.Key) && !before.IsRevoked(v.Key) && (r.Member(v.Key) != nil && !r.Member(v.Key).Scoped || r.retired.has(v.Key)) {
			r.Sealing.DueAt = at
		}
	}
}

func isOfSealing(verb ledger.Verb) bool { return verb == ledger.VerbSeal || verb == ledger.VerbRotate }

// parseSealingOrder is [Parse] for those commands.
func parseSealingOrder(verb ledger.Verb, args []string) Order {
	order := Order{Verb: verb}
	key := &order.ArchiveKey
	if verb == ledger.VerbRotate && len(args) == 1 {
		if number, err := strconv.ParseUint(args[0], 10, 16); err == nil && number > 0 {
			order.LogKey = uint16(number)
			return order
		}
	} else if verb == ledger.VerbSeal && len(args) == 2 && key.Public.UnmarshalText([]byte(args[0])) == nil && key.Signature.UnmarshalText([]byte(args[1])) == nil {
		return order
	}
	return Order{}
}

// IsAs reports whether what the order asks for is in force, or under way.
func (s *Sealing) IsAs(order Order) bool {
	if order.Verb == ledger.VerbSeal {
		return s.IsSealed() && order.ArchiveKey.Public == s.ArchiveKey()
	}
	return int(order.LogKey) <= len(s.LogKeys) || int(order.LogKey) == len(s.LogKeys)+1 && s.IsDue()
}

// checkSigned refuses an archive key that the present era's root key has not signed.
func checkSigned(order Order, at Place) Refusal {
	if order.Verb == ledger.VerbSeal && order.ArchiveKey.Verify(at.Lineage.ID(), at.Lineage.Root(at.Charter.Round.Generation.Era())) != nil {
		return refuse(unsignedKey, "")
	}
	return Refusal{}
}

// check refuses an order that is not yet in force, if the log cannot take it.
func (s *Sealing) check(order Order) Refusal {
	switch {
	case order.Verb == ledger.VerbSeal && s.isLast(order.ArchiveKey.Public): // it ends a doubt
	case order.Verb == ledger.VerbSeal && (slices.Contains(s.ArchiveKeys, order.ArchiveKey.Public) || order.ArchiveKey.Public == ledger.Hash{}):
		return refuse(formerKey, "")
	case len(s.LogKeys) == MaxLogKeys, order.Verb == ledger.VerbSeal && len(s.ArchiveKeys) == maxArchiveKeys:
		return refuse(tooManyKeys, "")
	case order.Verb == ledger.VerbSeal:
	case !s.IsSealed():
		return refuse(notSealed, "")
	case int(order.LogKey) != len(s.LogKeys)+1:
		return refuse(notNextKey, strconv.Itoa(len(s.LogKeys)))
	}
	return Refusal{}
}

// obey carries out an order that two hospitals have given. Whoever holds a former archive key can open no later log key.
func (s *Sealing) obey(order Order, at ledger.Height) {
	if order.Verb == ledger.VerbSeal {
		if !s.isLast(order.ArchiveKey.Public) {
			s.addArchiveKey(order.ArchiveKey.Public, at)
		}
		s.InDoubt = false
	}
	s.DueAt = at
}

// A SealingAsk is a command on the archive's keys that awaits another hospital's.
type SealingAsk struct {
	Hospital   string
	ArchiveKey string // in hex; empty for a rotation
}

// SealingAsks returns the open ones, oldest first.
func (r *Membership) SealingAsks() (open []SealingAsk) {
	for _, a := range r.asks {
		if a.verb == ledger.VerbSeal || a.verb == ledger.VerbRotate && a.number > uint64(len(r.Sealing.LogKeys)) {
			open = append(open, SealingAsk{a.hospital, a.store})
		}
	}
	return open
}

func (s *Sealing) Code(c *ledger.Codec) {
	ledger.List(c, &s.ArchiveKeys)
	ledger.Uint64(c, &s.ClearUntil)
	ledger.List(c, &s.LogKeys)
	ledger.Uint64(c, &s.DueAt)
	ledger.Uint64(c, &s.StaleUntil)
	c.Bool(&s.InDoubt)
	if len(s.ArchiveKeys) > maxArchiveKeys || len(s.LogKeys) > MaxLogKeys {
		c.Reject("the archive has too many keys")
	}
}

func (k *LogKey) Code(c *ledger.Codec) {
	k.ID.Code(c)
	ledger.Uint64(c, &k.Height)
	ledger.Uint64(c, &k.Time)
	ledger.Uint64(c, &k.Era)
}
