package setup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// lineageDir holds every charter that the registrar has verified. Its bundle is the published lineage.
const lineageDir = "lineage"

// addressesFile has the nodes' client addresses as of the last anchor. Nodes may have moved since they were enrolled.
const addressesFile = "addresses.members"

// lastAnchorFile has the charter that was last anchored. Each profile that is issued comes with a copy.
const lastAnchorFile = "anchored.charter"

// lastAddresses returns those of addressesFile. They are only hints: a node is known by its certificate.
func (c *Consortium) lastAddresses() []string {
	text, _ := textfile.Read(filepath.Join(c.dir, addressesFile)) // there is none before the first anchor
	return strings.Fields(string(text))
}

// LineagePath returns the evidence bundle of every charter from genesis to the last anchor.
func (c *Consortium) LineagePath() string {
	return filepath.Join(c.dir, lineageDir, charterstore.BundleFile)
}

// Reader returns the profile of a reader whose key exists only in this process.
func (c *Consortium) Reader() (*client.Profile, error) {
	genesis, err := c.requireGenesis()
	if err != nil {
		return nil, err
	}
	holders, err := c.holders()
	if err != nil {
		return nil, err
	}
	key := enrol.NewKey()
	grant, err := c.authority.Issue(enrol.Identity{Name: "registrar", Hospital: "registrar", Key: ledger.KeyOf(key), Reader: true})
	if err != nil {
		return nil, err
	}
	profile := &client.Profile{Genesis: genesis, Root: grant.Root, Certificate: grant.Certificate, Key: key, Addresses: c.lastAddresses()}
	for _, h := range holders {
		if h.Node {
			profile.Addresses = append(profile.Addresses, h.request.Node.ClientAddress)
		}
	}
	return profile, nil
}

// Anchor verifies every charter since the last anchor, adds them to the published lineage, anchors the
// present one and hands that to the cluster. It returns the anchored charter, and how many were new.
// It looks for nodes at the given client addresses too.
func (c *Consortium) Anchor(ctx context.Context, options client.Options, addresses ...string) (_ *ledger.Charter, added int, _ error) {
	profile, err := c.Reader()
	if err != nil {
		return nil, 0, err
	}
	profile.Addresses = slices.Concat(addresses, profile.Addresses)
	profile.CacheFile = filepath.Join(c.dir, addressesFile)
	profile.LineageDir = filepath.Join(c.dir, "lineage-cache")
	lineage := ledger.NewLineage(profile.Genesis)
	dir := filepath.Join(c.dir, lineageDir)
	published, err := charterstore.Open(vfs.OS{}, dir, lineage.ID())
	if err != nil {
		return nil, 0, err
	}
	lineage.Recall(published, published.Links()...)
	last := lineage.LatestAnchor()

	commit, err := confirmedHead(ctx, profile, options)
	if err != nil {
		return nil, 0, err
	}
	conn, err := client.Dial(ctx, profile, options)
	if err != nil {
		return nil, 0, err
	}
	defer conn.Close()
	head := &commit.Proposals[0].Header
	added, err = publishLine(ctx, conn, lineage, published, head)
	if err = errors.Join(err, checkAnchorable(lineage, commit, last)); err != nil {
		return nil, 0, err
	}
	anchored, err := lineage.SignAnchorBy(*lineage.Charter(head.Charter), c.authority.Signer())
	if err != nil {
		return nil, 0, err
	}
	if err := lineage.Add(anchored); err != nil {
		return nil, 0, err
	}
	if err := published.Put(anchored); err != nil {
		return nil, 0, err
	}
	if err := writeFiles(c.dir, file{lastAnchorFile, ledger.Marshal(anchored), public}); err != nil {
		return nil, 0, err
	}
	return anchored, added, conn.Anchor(ctx, anchored)
}

// A charterSource is a client.
type charterSource interface {
	Charters(ctx context.Context, to ledger.Hash, after ledger.Round, each func([]*ledger.Charter) error) error
}

// publishLine verifies and publishes the charters of a block's line since the last anchor, and counts them.
func publishLine(ctx context.Context, source charterSource, lineage *ledger.Lineage, published *charterstore.Store, head *ledger.Header) (added int, _ error) {
	anchored := lineage.LatestAnchor().Round
	after := anchored
	if anchored.Generation.Era() < head.Round.Generation.Era() { // the era may have kept another branch, with other charters below the anchor's round
		after = ledger.Round{}
	}
	err := source.Charters(ctx, head.Charter, after, func(charters []*ledger.Charter) error {
		for _, charter := range charters {
			charter.Anchor = nil // only those that this folder records count here
			if anchored.Less(charter.Round) || !published.Has(charter.Link()) {
				added++
			}
		}
		if err := lineage.Add(charters...); err != nil {
			return err
		}
		return published.Put(charters...)
	})
	return added, err
}

// confirmedHead returns a new commit, which nodes of two hospitals have said is on their disks.
func confirmedHead(ctx context.Context, profile *client.Profile, options client.Options) (*ledger.Commit, error) {
	conn, err := client.Dial(ctx, profile, options)
	if err != nil {
		return nil, err
	}
	commit, err := conn.Head(ctx)
	if err = errors.Join(err, conn.Close()); err != nil {
		return nil, err
	}
	if unconfirmed, _ := conn.Unconfirmed(); unconfirmed > 0 {
		return nil, fmt.Errorf("%w: nodes of two hospitals have not confirmed block %d", client.ErrUnavailable, commit.Certificate.Tip.Height)
	}
	return commit, nil
}

// checkAnchorable requires a commit whose line goes back to genesis by way of the last anchor, unless a new era has given that up.
func checkAnchorable(lineage *ledger.Lineage, commit *ledger.Commit, last ledger.Link) error {
	head := &commit.Proposals[0].Header
	if err := lineage.JudgeCommit(commit); err != nil {
		return err
	}
	if missing, gap := lineage.Gap(head.Charter, ledger.Round{}); gap {
		return fmt.Errorf("the published lineage lacks charter %v: move its folder away, and it is copied afresh", missing)
	}
	if !last.Anchored || last.Round.Generation.Era() < head.Round.Generation.Era() {
		return nil
	}
	if left := lineage.Departure(head, last.Round); left == nil || left.Charter != last.Hash {
		return fmt.Errorf("%w: block %d does not descend from the last anchor, of round %v", client.ErrForked, head.Height, last.Round)
	}
	return nil
}
