package setup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// recoveryFile names an era's plan. It may be deleted once every node has it, since erasDir remembers the era.
const recoveryFile = "recovery-%d"

// A Restoration is a request for a new era.
type Restoration struct {
	KeySource // of the recovery key

	Folders  []string          // of stopped nodes on the branch to keep
	Stores   []string          // the URLs of the archive's
	Evidence recovery.Evidence // from receipts, clients' kept folders and the like
	Search   recovery.Search

	Revocations []*kept.Revocation // from operators' kept folders; none has been verified

	// Nodes names the next acceptors and matchmakers, as [recovery.DrawSeat] does. If it is empty, Choose is asked, given the membership
	// at the base and the folder that has the history.
	Nodes  []string
	Choose func(membership *state.Membership, holder string) ([]string, error)

	Verdict     ledger.Verdict // after a fork
	Revoke      []string       // names
	NewRoot     bool
	Signer      string // the command that has the new root keys; empty draws a key, for a file
	DeclareLost bool   // see [recovery.Survivors.Draft]
	Unused      []uint // eras that were signed, and never given to any node or client
	BackTo      uint64 // an era of which nothing is left, and beyond whose base the survivors go; or 0

	Disown     []uint   // eras that a drill or a mistake began, while the true log went on without them
	DisownedIn []string // data folders and archives' URLs with entries of those eras

	Profile       *client.Profile // with which to ask the old log's nodes; nil means that the root key enrols one
	Despite       []string        // nodes that are not asked
	GiveUp        time.Duration   // the most of the log, by its own clock, that may be shown to be lost; with 0, none may
	GiveUpPending bool            // go on even if the draft is Startable
	DryRun        bool
}

// Restored says what a Restoration came to.
type Restored struct {
	Restoration
	Base, Top   ledger.Header  // the last block kept, and the highest known to have been committed
	Rival       *ledger.Header // the archive's last block, if it is on another branch than the folders
	Forked      bool           // a proof or the survivors show a second branch, which may part anywhere below the base
	Startable   bool           // see [recovery.Draft]
	Lost        disk.Ranges    // the blocks that are declared lost
	Outlineless disk.Ranges    // those of them that the era goes past by forgetting every writer
	Unlinked    uint64         // an earlier era that may have kept another branch than the base's, or 0
	Forgotten   []uint64       // the eras after the base that only the evidence shows, and whose revocations are not known
	Revoked     []Revoked      // after the base
	Damage      recovery.Damage
	Answered    []string       // the nodes of the old log that are still running
	Plan        *recovery.Plan // nil after a dry run
	Refusal     error          // after a dry run, the loss at which a real one would stop, or nil
	File        string

	ScopedFile string // File for scoped nodes, if there are any and outlines are on
	// UndoesOutlinesOff says that the base is of a protocol version that cannot have outlines off, and a later block had.
	UndoesOutlinesOff bool

	// GivenUp is a folder with the entries that are given up and that the archive could still give, or is empty if there are none.
	GivenUp        string
	GivenUpEntries uint64

	// DisownedSaved is a folder with the blocks of the disowned eras, or is empty if no source had any.
	DisownedSaved   string
	DisownedEntries uint64

	ArchiveKey  ledger.Hash // the one that the era takes over from blocks that it gives up, or zero
	SealInDoubt string      // why the archive will wait for `kestrel archive seal`, or empty

	ArchiveLeftOut bool // the log has an archive, which was not looked at
	StoresLeftOut  int  // if it was, by how many stores the log lists more than were given

	// Saved is the folders in which nodes have set aside or saved what the era gives up. Only a caller that applies the plan can fill it.
	Saved []string
}

// Recover finds how much of the log survives, does its best to show that the old log is over, and signs a new era.
func (c *Consortium) Recover(ctx context.Context, r Restoration) (*Restored, error) {
	genesis, err := c.requireGenesis()
	switch {
	case err != nil:
		return nil, err
	case len(r.Folders) == 0 && len(r.Stores) == 0:
		return nil, inputf("there is nothing to go on from: give a data folder, or the archive")
	case len(r.DisownedIn) > 0 && len(r.Disown) == 0:
		return nil, inputf("--disowned-in needs --disown")
	case c.authority.Signer() == nil && !r.NewRoot:
		return nil, inputf("%s cannot be read: restore it, or ask for a new root key", filepath.Join(c.dir, rootKeyFile))
	}
	var archiveShares []string
	archiveShares, r.Shares = r.sortShares()
	var key ed25519.PrivateKey
	if !r.DryRun {
		lock, err := lockFolder(c.dir) // or two runs could each take the next era's number
		if err != nil {
			return nil, err
		}
		defer lock.Close()
		key, err = c.openRecoveryKey(r.KeySource, genesis.Recovery) // before a search that may take hours
		if err != nil {
			return nil, err
		}
	}
	eras, err := c.signedEras(genesis)
	if err != nil {
		return nil, err
	}
	root, err := c.rootOfEra(r, genesis, eras)
	if err != nil {
		return nil, err
	}
	if err := c.addOwnEvidence(&r); err != nil {
		return nil, err
	}
	if ctx, err = c.gatherKeys(ctx, genesis, &r, archiveShares); err != nil {
		return nil, err
	}
	survivors, err := r.openSurvivors(ctx, genesis, eras)
	if err != nil {
		return nil, inputError{err}
	}
	survivors.Given, survivors.Search = r.Evidence, r.Search
	var forgotten signedEras
	shown, err := survivors.ErasInEvidence()
	if err == nil {
		eras, forgotten, err = eras.with(shown, r.Unused)
	}
	if err == nil && r.BackTo > 0 {
		err = eras.inForce(r.setAside()).goBack(survivors, r.BackTo)
	}
	if err != nil {
		return nil, errors.Join(err, survivors.Close())
	}
	draft, err := survivors.Draft(ctx, r.DeclareLost)
	var later []*state.Membership
	var ancestors []ledger.Hash
	var earliest time.Time
	if err == nil {
		earliest = survivors.EarliestBaseTime(ctx, draft, time.Now())
		ancestors = survivors.Ancestors(draft)
		later, err = survivors.Later(ctx, draft)
	}
	latest := survivors.Latest()
	if err = errors.Join(err, survivors.Close()); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.checkDisowned(eras, draft.Base()), c.checkEarlierEras(genesis, eras, draft, r)); err != nil {
		return nil, err
	}
	for _, recorded := range eras.inForce(r.setAside()) {
		if latest == nil || recorded.Signed.Era() > latest.Era() {
			latest = &recorded.Signed
		}
	}
	if err := c.checkRoot(genesis, latest, r); err != nil {
		return nil, err
	}
	if draft.Keys, err = keysForEra(ctx, &draft.Membership.Sealing); err != nil {
		return nil, err
	}
	r.Verdict = eras.passOnForks(draft, r.Verdict)
	restored := &Restored{Restoration: r, Base: *draft.Base(), Top: survivors.Top, Rival: survivors.Rival, Lost: draft.Lost, Damage: draft.Damage}
	restored.Outlineless = draft.Forgotten
	if err := c.carrySeal(ctx, genesis, draft, eras, later, restored); err != nil {
		return nil, err
	}
	draft.OutlinesOff = outlinesWereOff(later, eras)
	restored.UndoesOutlinesOff = draft.OutlinesOff && draft.Membership.Protocol < ledger.Protocol9
	restored.Forgotten = forgotten.inForce(r.Disown).after(draft.Base())
	restored.weigh(draft)
	if restored.Revoked, err = c.findRevoked(eras.lineage(genesis, latest), &r, draft.Membership, later); err != nil {
		return nil, err
	}
	members := slices.Clone(draft.Membership.Members) // a node that has moved may come more than once
	for _, m := range later {
		members = append(members, m.Members...)
	}
	archives := slices.ContainsFunc(members, func(m state.Member) bool { return m.HasArchive }) // the log records no archive that is only a backup
	restored.ArchiveLeftOut = len(r.Stores) == 0 && (archives || draft.Membership.HasArchive())
	if len(r.Stores) > 0 {
		restored.StoresLeftOut = max(0, len(draft.Membership.ListedStores())-len(r.Stores))
	}
	eras.inForce(r.Unused).addLosses(restored)
	if restored.Answered, err = c.probe(ctx, r, members, survivors.Top.Height); err != nil {
		return restored, err
	}
	restored.Refusal = restored.checkLosses(draft, earliest)
	if r.DryRun {
		return restored, nil
	} else if restored.Refusal != nil {
		return nil, restored.Refusal
	}
	if len(r.Nodes) == 0 {
		if r.Nodes, err = r.Choose(draft.Membership, draft.Holder); err != nil {
			return nil, err
		}
	}
	if restored.SealInDoubt != "" { // before the era is signed, so that none is ever without it
		if err := c.requireSealing(); err != nil {
			return nil, err
		}
	}
	if err = c.saveGivenUp(ctx, genesis, eras, restored); err == nil {
		err = c.saveDisowned(ctx, genesis, restored)
	}
	if err != nil {
		restored.removeSaved()
		return nil, fmt.Errorf("nothing is signed, since the entries that would be given up could not be saved: %w", err)
	}
	if restored.Plan, err = c.signEra(key, root, genesis, eras, draft, ancestors, r, revokedAgain(restored.Revoked)); err != nil {
		if restored.Plan == nil {
			restored.removeSaved()
		}
		return nil, err
	}
	restored.File = filepath.Join(c.dir, fmt.Sprintf(recoveryFile, restored.Plan.Era()))
	restored.ScopedFile, err = c.writeScopedRecovery(restored.Plan)
	return restored, err
}

func (r *Restoration) openSurvivors(ctx context.Context, genesis *ledger.Genesis, eras signedEras) (*recovery.Survivors, error) {
	return recovery.OpenDisowning(ctx, genesis, r.Folders, r.Stores, r.disowned(), eras.inForce(r.setAside()).recoveries())
}

// removeSaved removes the copies that were made for an era which is not signed. The next attempt makes them again.
func (r *Restored) removeSaved() {
	_ = errors.Join(os.RemoveAll(r.GivenUp), os.RemoveAll(r.DisownedSaved)) // an empty path removes nothing
}

// saveGivenUp saves what the archive has and the era will not keep. A folder needs no such care, since it is set aside.
func (c *Consortium) saveGivenUp(ctx context.Context, genesis *ledger.Genesis, eras signedEras, r *Restored) error {
	if len(r.Stores) == 0 || r.Top.End() <= r.Base.End() && r.Rival == nil {
		return nil
	}
	survivors, err := r.openSurvivors(ctx, genesis, eras)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(c.dir, fmt.Sprintf("given-up-after-block-%d-", r.Base.Height))
	if err == nil {
		r.GivenUpEntries, err = survivors.SaveGivenUp(ctx, r.Base.Height, dir, r.DeclareLost)
	}
	if err = errors.Join(err, survivors.Close()); err != nil || r.GivenUpEntries == 0 {
		return errors.Join(err, os.RemoveAll(dir))
	}
	r.GivenUp = dir
	return vfs.OS{}.SyncDir(c.dir)
}

func (c *Consortium) requireGenesis() (*ledger.Genesis, error) {
	genesis, err := c.Genesis()
	if genesis == nil && err == nil {
		err = inputf("this consortium has no log yet")
	}
	return genesis, err
}

// probe asks every node, both where it was enrolled and where the log has known it to be.
func (c *Consortium) probe(ctx context.Context, r Restoration, members []state.Member, top ledger.Height) ([]string, error) {
	if r.Profile == nil && c.authority.Signer() == nil {
		return nil, inputf("without the root key, the old log's nodes can be asked only as a client: give a profile")
	}
	holders, err := c.holders()
	if err == nil && r.Profile == nil {
		r.Profile, err = c.Reader()
	}
	if errors.Is(err, enrol.ErrSigner) {
		return nil, fmt.Errorf("%w. If its key is lost, give --new-root, and a client's --profile with which to ask the old log's nodes", err)
	} else if err != nil {
		return nil, err
	}
	profile := *r.Profile
	var nodes []string
	for _, h := range holders {
		if h.Node && !slices.Contains(r.Despite, h.Name) {
			nodes = append(nodes, h.Name)
			profile.Addresses = append(profile.Addresses, h.request.Node.ClientAddress)
		}
	}
	for _, m := range members {
		if !slices.Contains(r.Despite, m.Name()) {
			nodes = append(nodes, m.Name())
			profile.Addresses = append(profile.Addresses, m.ClientAddress)
		}
	}
	profile.Addresses = slices.Compact(slices.Sorted(slices.Values(profile.Addresses)))
	return recovery.Probe(ctx, &profile, slices.Compact(slices.Sorted(slices.Values(nodes))), top)
}

// signEra signs the draft and writes it down, with any new root key.
func (c *Consortium) signEra(key ed25519.PrivateKey, root newRoot, genesis *ledger.Genesis, eras signedEras, draft *recovery.Draft, ancestors []ledger.Hash, r Restoration, revoked []ledger.Key) (*recovery.Plan, error) {
	choice, err := c.choice(r, root.RootKeys)
	if err != nil {
		return nil, err
	}
	if err := eras.inForce(r.Unused).checkSeatsAreNew(choice); err != nil {
		return nil, err
	}
	for _, earlier := range eras {
		choice.LeastEra = max(choice.LeastEra, earlier.Signed.Era()+1)
	}
	if _, era, err := enrol.NamedRoot(c.authority.Root, ledger.NewLineage(genesis)); err == nil {
		choice.LeastEra = max(choice.LeastEra, era+1)
	}
	choice.Revoke = slices.Concat(choice.Revoke, revoked, eras.revokedSince(draft.Base())) // a stolen key stays stolen, though its era was never used
	plan, err := draft.Sign(key, choice)
	if err != nil {
		return nil, inputError{err}
	}
	if err := c.recordEra(&signedEra{plan.Recovery, *plan.Base(), ancestors, plan.Certificate()}); err != nil { // first, so that no plan is ever without its record
		return nil, err
	}
	if err := writeFiles(c.dir, file{fmt.Sprintf(recoveryFile, plan.Era()), ledger.Marshal(plan), secret}); err != nil || !r.NewRoot {
		return plan, err
	}
	return plan, c.replaceRoot(root, &plan.Recovery.Signed, func(h holder) bool {
		revoked := slices.ContainsFunc(plan.Recovery.Changes, func(change state.Change) bool { return change.Kind == state.Revoke && change.Node == h.Key })
		return !revoked && (!draft.Membership.Revokes(h.Key, h.Hospital) || h.Operator && !draft.Membership.Disowns(h.Key, h.Hospital))
	})
}

func (c *Consortium) choice(r Restoration, root enrol.RootKeys) (recovery.Choice, error) {
	choice := recovery.Choice{Root: root.Key(), Verdict: r.Verdict, Drawn: map[ledger.Key]ledger.Incarnation{}}
	for _, drawn := range r.Nodes {
		name, incarnation, err := recovery.ParseSeat(drawn)
		if err != nil {
			return choice, inputError{err}
		}
		f, err := c.founder(name)
		if err != nil {
			return choice, err
		}
		enrolment, err := f.Enrolment.SignBy(root.Root)
		if err != nil {
			return choice, err
		}
		choice.Drawn[f.Enrolment.Key] = incarnation
		choice.Nodes = append(choice.Nodes, state.NodeInfo{Enrolment: enrolment, PeerAddress: f.PeerAddress, ClientAddress: f.ClientAddress})
	}
	for _, name := range r.Revoke {
		h, err := c.holder(name)
		if err != nil {
			return choice, inputf("no key named %q is enrolled: %w", name, err)
		}
		choice.Revoke = append(choice.Revoke, h.Key)
	}
	earlier, _ := filepath.Glob(filepath.Join(c.dir, "recovery-*")) // the pattern is sound
	for _, path := range earlier {
		var era uint64
		if _, err := fmt.Sscanf(filepath.Base(path), recoveryFile, &era); err == nil {
			choice.LeastEra = max(choice.LeastEra, era+1)
		}
	}
	return choice, nil
}

// replaceRoot makes the key that a recovery names the consortium's, and enrols again the holders that stay.
func (c *Consortium) replaceRoot(root newRoot, r *ledger.Recovery, stays func(holder) bool) error {
	holders, err := c.holders()
	if err != nil {
		return err
	}
	if c.authority, err = root.NewEraAuthority(c.authority.Root.Subject.CommonName, r); err != nil {
		return err
	}
	for _, name := range []string{rootKeyFile, SignerFile} {
		old := filepath.Join(c.dir, name)
		if err := os.Rename(old, fmt.Sprintf("%s.before-era-%d", old, r.Era())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	err = writeFiles(c.dir, file{rootFile, enrol.EncodeCertificate(c.authority.Root), public}, root.file)
	for _, h := range holders {
		if err == nil && stays(h) {
			err = c.Enrol(h.request, h.Hospital, h.Rights())
		}
	}
	return err
}
