package auditpage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

const (
	maxDifferences = 20
	// maxPositions bounds the search for a first difference, and maxPositionsAfter that for more.
	maxPositions      = 1 << 20
	maxPositionsAfter = 1 << 15
)

// An Order is an entry that has been verified against a certified block.
type Order struct {
	ledger.Entry
	Position ledger.Position
	Block    ledger.Hash
	// Follows is the parent of the order's block, if the order is known to be that block's first entry.
	Follows ledger.Hash
	Time    time.Time // of the block
	Source  string
}

// NewOrder returns the order for an entry of a block with the given hash.
func NewOrder(source string, block *ledger.Header, hash ledger.Hash, position ledger.Position, e *ledger.Entry) *Order {
	o := &Order{Entry: *e, Position: position, Block: hash, Time: timeOf(block), Source: source}
	if position == block.First {
		o.Follows = block.Parent
	}
	return o
}

func timeOf(block *ledger.Header) time.Time {
	return time.UnixMilli(int64(block.Time)) //nolint:gosec // a leader's word, which is only shown
}

func (o *Order) sameEntry(other *Order) bool {
	return bytes.Equal(ledger.Marshal(&o.Entry), ledger.Marshal(&other.Entry))
}

// A Source gives orders by rising position, perhaps with holes. It stops at each's first error.
type Source struct {
	Name string
	Read func(each func(*Order) error) error
}

// Receipts turns single orders into sources: the first has one version of each position, the second any other version.
func Receipts(orders []*Order) []Source {
	var versions [2][]*Order
	for _, o := range slices.SortedStableFunc(slices.Values(orders), func(a, b *Order) int { return cmp.Compare(a.Position, b.Position) }) {
		for i, earlier := range versions {
			if len(earlier) == 0 || earlier[len(earlier)-1].Position != o.Position {
				versions[i] = append(earlier, o)
				break
			} else if earlier[len(earlier)-1].sameEntry(o) {
				break
			}
		}
	}
	return []Source{listed(versions[0]), listed(versions[1])}
}

func listed(orders []*Order) Source {
	return Source{Read: func(each func(*Order) error) (err error) {
		for i := 0; i < len(orders) && err == nil; i++ {
			err = each(orders[i])
		}
		return err
	}}
}

// A Comparison is what the sources' entries show of a fork.
type Comparison struct {
	Differences [][2]*Order // by position
	// First says that the two sides of the first difference are shown to agree at every earlier position.
	First    bool
	Compared int      // positions that two sources or more hold
	Stopped  bool     // at a limit, so there may be more differences
	Unread   []string // why sources gave no more orders
}

// A cursor is a source's next order, and what is known of its history before that.
type cursor struct {
	next  func() (*Order, bool)
	order *Order // nil at the end
	since *Order // from this one on, the source has given every position
}

func (c *cursor) advance() {
	last := c.order
	c.order, _ = c.next()
	if c.order != nil && (last == nil || c.order.Position != last.Position+1) {
		c.since = c.order
	}
}

// sharePast reports whether two orders' histories have the same entries at all earlier positions.
func sharePast(a, b *Order) bool {
	return a.Position == b.Position && (a.Position == 0 || a.Block == b.Block || a.Follows == b.Follows && a.Follows != ledger.Hash{})
}

// Compare reads the sources side by side, and returns the first positions at which their entries differ.
func Compare(sources []Source) *Comparison {
	result := new(Comparison)
	var cursors []*cursor
	for _, s := range sources {
		next, stop := iter.Pull(result.orders(s))
		defer stop()
		c := &cursor{next: next}
		c.advance()
		cursors = append(cursors, c)
	}
	for left := maxPositions; ; left-- {
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.order == nil })
		if len(cursors) < 2 {
			return result
		} else if left == 0 || len(result.Differences) == maxDifferences {
			result.Stopped = true
			return result
		}
		lowest := slices.MinFunc(cursors, func(a, b *cursor) int { return cmp.Compare(a.order.Position, b.order.Position) }).order.Position
		here := slices.DeleteFunc(slices.Clone(cursors), func(c *cursor) bool { return c.order.Position != lowest })
		if result.compare(here) {
			left = min(left, maxPositionsAfter)
		}
		for _, c := range here {
			c.advance()
		}
	}
}

func (r *Comparison) orders(s Source) iter.Seq[*Order] {
	return func(yield func(*Order) bool) {
		enough := errors.New("enough")
		err := s.Read(func(o *Order) error {
			if !yield(o) {
				return enough
			}
			return nil
		})
		if err != nil && !errors.Is(err, enough) {
			r.Unread = append(r.Unread, fmt.Sprintf("%s: %v", s.Name, err))
		}
	}
}

// compare takes the sources that hold one position, and reports whether any two differ. It prefers two whose pasts are the same.
func (r *Comparison) compare(here []*cursor) (differ bool) {
	if len(here) > 1 {
		r.Compared++
	}
	var pair [2]*Order
	shared := false
	for i, a := range here {
		for _, b := range here[i+1:] {
			if a.order.Block == b.order.Block || a.order.sameEntry(b.order) {
				continue
			}
			if past := sharePast(a.order, b.order) || sharePast(a.since, b.since); !differ || past && !shared {
				pair, differ, shared = [2]*Order{a.order, b.order}, true, past
			}
		}
	}
	if differ {
		r.First = r.First || shared && len(r.Differences) == 0
		r.Differences = append(r.Differences, pair)
	}
	return differ
}
