package hl7

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

// answerByOldDigests has all but the last message in the log, with digests of 55d34d04.
func answerByOldDigests(t *testing.T, isArchiveAway bool, specs ...string) string {
	l, payloads := new(lateLog), typedAll(specs...)
	for _, payload := range payloads[:len(specs)-1] {
		l.add("north", payload)
	}
	l.digestedTo, l.earlierDigests = ledger.Position(len(l.entries)), true
	if isArchiveAway {
		l.archivedTo = l.digestedTo
	}
	return l.bridge().statuses(t, payloads[len(specs)-1])
}

func TestADispenseIsJudgedByDrugsAndMentions(t *testing.T) {
	const warfarin, aspirin, noAspirin = "RDE ORC|NW|7 / RXE||warfarin", "RDE ORC|NW|7 / RXE||aspirin", "RDE ORC|CA|7 / RXE||aspirin"
	for _, c := range [][]string{ // the last is the answer by old digests while the archive is away
		{warfarin, aspirin, noAspirin, "RDS ORC|RE|7 / RXD|1|warfarin", "AA", "AR"},
		{warfarin, aspirin, noAspirin, "RDS ORC|RE|7 / RXD|1|aspirin", "AE", "AR"},
		{"ORM ORC|NW|7", "RDE ORC|RE|7|90", "ORM ORC|DC|7", "RDS ORC|RE||90", "AE", "AR"},
		{warfarin, "RDE ORC|SC|7|||DC", "RDS ORC|RE|7", "AE", "AR"},
		{warfarin, "RDE ORC|CA|7", "RDE ORC|UC|7 / ORC|XO|7", "AA", "AR"},
		{warfarin, "RDE ORC|CA|7", "RDS ORC|RE|7 / ZKC|2", "AA", "AA"},
		{warfarin, "RDE ORC|SC|7|||DC", "RDE ORC|NW|8", "AA", "AA"},
		{warfarin, "RAS ORC|RE|7", "RDE ORC|CA|8", "RDS ORC|RE|7", "AA", "AA"},
	} {
		specs, want := c[:len(c)-2], c[len(c)-2]
		got := []string{answerToLast(t, specs...), answerByOldDigests(t, false, specs...), answerByOldDigests(t, true, specs...)}
		if !slices.Equal(got, []string{want, want, c[len(c)-1]}) {
			t.Errorf("%q gets %q", c, got)
		}
	}
}

// randomSpec draws from so few numbers and drugs that most orders have a namesake.
func randomSpec(r *rand.Rand, kinds ...string) string {
	one := func(of ...string) string { return of[r.IntN(len(of))] }
	var groups []string
	for range 1 + r.IntN(4)/3 {
		groups = append(groups, fmt.Sprintf("ORC|%s|%s|%s||%s|||%s / RXE||%s|%s%s",
			one("NW", "NW", "NW", "CH", "XO", "XO", "HD", "RL", "CA", "DC", "DC", "UC", "RE", "SC", "ZZ"), one("7", "7", "7", "7^WARD", "8", ""), one("", "", "90", "91"),
			one("", "", "", "", "IP", "CM", "DC", "HD"), one("", "", "", "", "", "7"),
			one("", "warfarin", "aspirin", "1^warfarin^NDC", "1^coumadin^NDC", "1^other^SCT"), one("", "5"), one("", "", "", " / RXC|A|heparin")))
	}
	return one(kinds...) + " " + strings.Join(groups, " / ")
}

// chartFindsAnEnd reports whether the chart of whole messages has the last one dispense or change an order that had ended.
// It looks at the chart as each statement leaves it, and not at what the bridge asks of a book.
func chartFindsAnEnd(payloads []string) bool {
	var book orders.Book
	for i, payload := range payloads {
		from := &orders.Source{Position: ledger.Position(i), Hospital: "north"}
		statements, _ := Read("ann", []byte(payload))
		for _, s := range statements {
			book.Unread = nil
			book.Add(from, client.KeyHash{}, []orders.Statement{s})
			if i < len(payloads)-1 || !s.NeedsItsOrder() || !s.Numbers.Same(s.Numbers) {
				continue
			} else if s.Effect != orders.Dispenses {
				return len(book.Unread) > 0 && book.Unread[0].Why == "changes an order that had ended"
			} else if o := book.Dispenses[len(book.Dispenses)-1].Order; o != nil && o.State == orders.Ended && o.Settled != from {
				return true
			}
		}
	}
	return false
}

func TestTheBridgeAndTheChartReachOneVerdict(t *testing.T) {
	verdicts, judge := map[bool]int{}, new(lateLog).bridge()
	for seed := range uint64(5000) {
		r, l := rand.New(rand.NewPCG(seed, 0)), new(lateLog)
		var specs []string
		for range 1 + r.IntN(8) {
			specs = append(specs, randomSpec(r, "RDE", "RDE", "RDE", "ORM", "ORM", "RDS", "RAS", "RGV"))
		}
		last := randomSpec(r, "RDS")
		if r.IntN(3) == 0 {
			last = "RDE ORC|XO|7|" + []string{"", "90"}[r.IntN(2)] + " / RXE||" + []string{"", "warfarin", "aspirin"}[r.IntN(3)]
		}
		payloads := typedAll(append(specs, last)...)
		for i := range specs {
			if r.IntN(20) == 0 { // as another writer may append it
				payloads[i] = strings.Replace(payloads[i], []string{"|ann^", "|P|"}[i%2], []string{"|bob^", "|T|"}[i%2], 1)
			}
			l.add("north", payloads[i])
		}
		l.digestedTo = ledger.Position(len(specs))
		l.archivedTo = l.digestedTo
		isEnded := chartFindsAnEnd(payloads)
		verdicts[isEnded]++
		o, _ := judge.check([]byte(payloads[len(specs)]))
		found, err := l.Lookup(t.Context(), "ann", client.LookupOptions{Briefs: client.BriefDigests})
		check(t, err)
		history, err := summarize(found, "north")
		check(t, err)
		if end := history.endOf(o); (end != nil) != isEnded {
			t.Fatalf("seed %d: after %q, the order of %q has the end %v", seed, specs, last, end)
		}
		if seed < 150 { // a whole bridge takes long to make
			l.bridge().wants(t, payloads[len(specs)], map[bool]string{true: "AE", false: "AA"}[isEnded])
		}
	}
	if min(verdicts[true], verdicts[false]) < 300 {
		t.Errorf("the verdicts are %v", verdicts)
	}
}

func BenchmarkDigest(b *testing.B) {
	for _, spec := range []string{"RDE ORC|NW|7^WARD|90 / RXE|^BID|1^warfarin^NDC|5||mg / RXR|PO", "RAS ORC|RE|7^WARD|90 / RXA|0|1|||1^warfarin^NDC|5"} {
		b.Run(spec[:3], func(b *testing.B) {
			payload, size := []byte(typed(1, spec)), 0
			for b.Loop() {
				size = len(Digest(payload, true))
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
}
