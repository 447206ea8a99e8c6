package feed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

const (
	// answerWithin bounds the wait for a page, or for an epoch's lists, which are 8 MB at the peak. A node that stops signing is given up sooner.
	answerWithin = 30 * time.Second
	// pagesAtOnce covers a round trip.
	pagesAtOnce = 4
	// copyTries is how often each signer is asked for one thing.
	copyTries = 2
)

// A subject is what one node asks another for. The numbers are part of the format.
type subject uint8

const (
	ofNewest   subject = 1 // the epoch of the newest witnessed tick, as far as that tick
	ofEpoch    subject = 2 // an epoch that is over and witnessed
	ofEnd      subject = 3 // the root of an epoch's last block, with the signatures that the node has
	ofManifest subject = 4 // that of a day's table
	ofPage     subject = 5 // a page of that
)

// A letter is a question or its answer, on the topic of copies. An answer with no body says that the node lacks the thing.
type letter struct {
	id           uint64
	answer       bool
	subject      subject
	number, page uint64 // an epoch or a day, and a page
	body         []byte
}

func (l *letter) Code(c *ledger.Codec) {
	ledger.Uint64(c, &l.id)
	c.Bool(&l.answer)
	ledger.Byte(c, &l.subject)
	ledger.Uint64(c, &l.number)
	ledger.Uint64(c, &l.page)
	c.Bytes(&l.body)
}

// A copier gives other full nodes this one's lists and tables, and takes theirs. It believes only what a witnessed root bears out.
type copier struct {
	*Config
	shelf   *shelf
	saves   *saves
	witness *witness
	waiting sync.Map // by an asking, a channel for the body
}

type asking struct {
	node ledger.Key
	id   uint64
}

func (c *copier) receive(from ledger.Key, l *letter) {
	if !l.answer {
		c.SendCopy(from, ledger.Marshal(&letter{id: l.id, answer: true, body: c.answer(l)}))
	} else if waiter, ok := c.waiting.LoadAndDelete(asking{from, l.id}); ok {
		waiter.(chan []byte) <- l.body
	}
}

func (c *copier) answer(l *letter) []byte {
	switch l.subject {
	case ofNewest:
		if t, _ := c.witness.newestTick(); t != nil {
			if e := c.shelf.get(ledger.FeedEpochOf(t.Root.Height)); e != nil && e.after == t.Root.After && e.last.Height >= t.Root.Height {
				return ledger.Marshal(e.through(t))
			}
		}
	case ofEpoch:
		if e := c.shelf.get(l.number); e != nil && e.over() && e.witnessed {
			return ledger.Marshal(e)
		}
	case ofEnd:
		if e := c.shelf.get(l.number); e != nil && e.over() && e.tick != nil {
			return ledger.Marshal(c.signedEnd(e))
		}
	case ofManifest:
		if s := c.saves.of(l.number); s != nil {
			return ledger.Marshal(&s.manifest)
		}
	case ofPage:
		if s := c.saves.of(l.number); s != nil && l.page < uint64(len(s.pages)) {
			rows, _ := s.read(c.Folder, int(l.page)) //nolint:gosec // an index; the next save finds any damage
			return rows
		}
	}
	return nil
}

// signedEnd returns the root of an epoch that is over, with this node's signature if it is a signer and the root needs one.
func (c *copier) signedEnd(e *epoch) *ledger.WitnessedFeed {
	end := e.tick.WitnessedFeed
	if signers, err := c.signersOf(&e.last); err == nil && !e.witnessed && signers.Has(c.self()) {
		end.Signatures = []ledger.FeedSignature{{Node: c.self(), Signature: end.Root.Sign(c.Lineage.ID(), c.PrivateKey)}}
	}
	return &end
}

var errNoCopy = errors.New("no signer has given it")

// ask returns one node's answer.
func (c *copier) ask(ctx context.Context, node ledger.Key, question letter, within time.Duration) ([]byte, error) {
	question.id = rand.Uint64() //nolint:gosec // only tells one answer from another
	answer := make(chan []byte, 1)
	c.waiting.Store(asking{node, question.id}, answer)
	defer c.waiting.Delete(asking{node, question.id})
	c.SendCopy(node, ledger.Marshal(&question))
	for late := time.Now().Add(within); time.Now().Before(late); {
		select {
		case body := <-answer:
			await.Sleep(ctx, c.Pace(len(body)))
			if len(body) == 0 {
				return nil, errNoCopy
			}
			return body, ctx.Err()
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(choreEvery):
			if !slices.Contains(c.witness.heard(), node) {
				late = time.Now()
			}
		}
	}
	return nil, errors.New("a signer did not answer")
}

// fetch asks the signers, in a random order, until check accepts an answer.
func (c *copier) fetch(ctx context.Context, question letter, check func(body []byte) error) error {
	err := errNoCopy
	for range copyTries {
		nodes := c.witness.heard()
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		for _, node := range nodes {
			body, failure := c.ask(ctx, node, question, answerWithin)
			if failure == nil {
				failure = check(body)
			}
			if failure == nil || ctx.Err() != nil {
				return failure
			} else if !errors.Is(failure, errNoCopy) {
				err = failure
			}
		}
		if errors.Is(err, errNoCopy) {
			break
		}
	}
	return err
}

// fetchEpoch returns an epoch of this node's chain, whose lists are those of a witnessed root.
func (c *copier) fetchEpoch(ctx context.Context, question letter) (e *epoch, err error) {
	err = c.fetch(ctx, question, func(body []byte) error {
		e = new(epoch)
		if err := ledger.Unmarshal(body, e); err != nil {
			return err
		} else if e.tick == nil || e.piece || question.subject == ofEpoch && (e.number() != question.number || !e.over()) {
			return errors.New("a signer gave other lists than were asked for")
		}
		out := func(node ledger.Key) bool {
			return c.Membership().IsRevoked(node) || c.Membership().ReleasedBy(node, e.last.Height)
		}
		if own, err := c.header(ctx, e.last.Height); err != nil {
			return err
		} else if err := c.Lineage.CheckFeed(own, &e.tick.WitnessedFeed, out); err != nil {
			return err
		}
		e.witnessed = true
		e.tick.Signatures = slices.DeleteFunc(e.tick.Signatures, func(s ledger.FeedSignature) bool {
			return e.tick.Root.Verify(c.Lineage.ID(), s.Node, s.Signature) != nil
		})
		_, err := draftOf(e)
		return err
	})
	return e, err
}

// fetchTable sees that this node has the table that a witnessed tick names. If it has another of that day, none of its tables can be trusted.
func (c *copier) fetchTable(ctx context.Context, t *Tick) error {
	day := namedDay(&t.Header)
	if own := c.saves.of(day); own != nil && own.hash == t.Root.Table {
		return nil
	} else if own != nil {
		if err := c.saves.drop(func(*save) bool { return true }); err != nil {
			return err
		}
	}
	var m manifest
	err := c.fetch(ctx, letter{subject: ofManifest, number: day}, func(body []byte) error {
		if sha256.Sum256(body) != t.Root.Table {
			return errors.New("a signer gave another table than the root names")
		}
		return ledger.Unmarshal(body, &m)
	})
	if err != nil {
		return fmt.Errorf("the table of day %d: %w", day, err)
	}
	copied, err := writeSave(c.Folder, m.day, m.horizon, &t.Header, func(add func(string, []byte) error) error {
		for first := 0; first < len(m.pages); first += pagesAtOnce {
			pages, err := c.fetchPages(ctx, &m, first)
			for i := 0; err == nil && i < len(pages); i++ {
				err = add(m.pages[first+i].hospital, pages[i])
			}
			if err != nil {
				return fmt.Errorf("the table of day %d: %w", day, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.saves.add(copied)
}

func (c *copier) fetchPages(ctx context.Context, m *manifest, first int) ([][]byte, error) {
	pages := make([][]byte, min(pagesAtOnce, len(m.pages)-first))
	errs := make([]error, len(pages))
	var all sync.WaitGroup
	for i := range pages {
		all.Go(func() {
			errs[i] = c.fetch(ctx, letter{subject: ofPage, number: m.day, page: uint64(first + i)}, func(body []byte) error { //nolint:gosec // an index
				if sha256.Sum256(body) != m.pages[first+i].hash {
					return errors.New("a signer gave a false page")
				}
				pages[i] = body
				return nil
			})
		})
	}
	all.Wait()
	return pages, errors.Join(errs...)
}

// chaseEnds asks for the signatures that ends of epochs still lack. No later root stands in for those.
func (c *copier) chaseEnds(ctx context.Context) {
	for await.Sleep(ctx, choreEvery) {
		for _, p := range c.witness.unwitnessedEnds() {
			var all sync.WaitGroup
			for _, node := range c.witness.heard() {
				all.Go(func() { c.chase(ctx, node, p) })
			}
			all.Wait()
		}
	}
}

func (c *copier) chase(ctx context.Context, node ledger.Key, p *pending) {
	var end ledger.WitnessedFeed
	body, err := c.ask(ctx, node, letter{subject: ofEnd, number: ledger.FeedEpochOf(p.tick.Root.Height)}, heardFor)
	if err != nil || ledger.Unmarshal(body, &end) != nil || end.Root.Height != p.tick.Root.Height {
		return
	}
	for _, s := range end.Signatures[:min(len(end.Signatures), ledger.MaxFeedSignatures)] {
		if p.signers.Has(s.Node) && end.Root.Verify(c.Lineage.ID(), s.Node, s.Signature) == nil {
			c.witness.take(s.Node, vote{end.Root, s.Signature}, false)
		}
	}
}

// backfill copies the earlier epochs that this node lacks, newest first, so that they outlast the nodes that made them.
// It stops at one that no signer has, and well short of the room that the lists may take.
func (c *copier) backfill(ctx context.Context) {
	const againAfter = time.Minute
	for rest := choreEvery; await.Sleep(ctx, rest); {
		rest = choreEvery
		newest, _ := c.witness.newestTick()
		if newest == nil {
			continue
		}
		number, found := c.shelf.lacking(ledger.FeedEpochOf(newest.Root.Height))
		if bytes, most := c.shelf.use(); !found || bytes > most/4*3 || len(c.witness.heard()) == 0 {
			rest = heardFor
		} else if e, err := c.fetchEpoch(ctx, letter{subject: ofEpoch, number: number}); err != nil {
			rest = againAfter
		} else {
			c.shelf.put(e)
			if c.shelf.save() == nil {
				rest = 0
			}
		}
	}
}
