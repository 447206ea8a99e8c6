package disclosure

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/api"
)

func TestPagesListEveryLookupOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		const lookups = 2*maxLines + 5
		for _, name := range []string{"n2", "n3"} {
			w.kill(name)
		}
		n := w.node("n1")
		w.must(n.store.locked(func() error { n.store.maxBytes = 1 << 30; return nil }))
		for i := range lookups {
			n.outOfScope.pending.add(lookup("ann", fmt.Sprint(i)))
		}
		listed := map[string]bool{}
		for req := (&api.DisclosuresRequest{Paged: true}); ; {
			page := w.page("n1", req)
			for _, d := range page.Disclosures {
				if d.Detail == crowded || listed[d.User] {
					t.Fatalf("a page has %v", d)
				} else if d.OutOfScope {
					listed[d.User] = true
				}
			}
			if req.After = page.Next; len(page.Next) == 0 {
				break
			}
		}
		if len(listed) != lookups {
			t.Errorf("%d lookups of %d are listed", len(listed), lookups)
		}
		if unpaged := w.report("n1"); unpaged[len(unpaged)-1].Detail != crowded {
			t.Error("a caller that asks for one page is not told that there is more")
		}
	})
}
