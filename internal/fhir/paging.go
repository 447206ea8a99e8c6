package fhir

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"

	"example.com/kestrel/internal/fhir/r4"
	"example.com/kestrel/ledger"
)

const (
	defaultPageEntries, maxPageEntries = 100, 1000
	// A page ends with the resource that takes it past this size.
	maxPageBytes = 4 << 20
)

var pagingParameters = []string{"_count", "_page", "_sort", "_summary", "_total", "partial"}

// A paging is one page of a search or a history. Each page shows the chart as of the first page's mark, which is in its link.
// So any bridge serves any page, and no write makes the pages skip or repeat a resource.
// A page begins at a position, and not at a count, since two bridges' charts may begin at different entries.
type paging struct {
	base, path  string
	query       url.Values
	asOf        *ledger.Mark     // nil until the first page is pinned
	begin       *ledger.Position // of the page's first resource; nil on the first page
	skip        int              // resources at that position which earlier pages had: one HL7 message may have several
	count       int
	oldestFirst bool
	partial     bool // the reader knows that the chart may lack its start, and heeds the warning of entries that cannot be read
}

// parsePaging also returns the parameters that are not its own.
func parsePaging(r *request, path string) (_ *paging, rest url.Values, _ error) {
	q := r.query
	p := &paging{base: r.base, path: path, query: q, oldestFirst: q.Get("_sort") == "_lastUpdated", partial: q.Get("partial") == "true"}
	count, err := strconv.Atoi(cmp.Or(q.Get("_count"), strconv.Itoa(defaultPageEntries)))
	switch {
	case err != nil || count < 0:
		return nil, nil, invalid("_count must be a whole number")
	case !slices.Contains([]string{"", "_lastUpdated", "-_lastUpdated"}, q.Get("_sort")):
		return nil, nil, unsupported(http.StatusBadRequest, "_sort takes only _lastUpdated or -_lastUpdated")
	case !slices.Contains([]string{"", "false", "count"}, q.Get("_summary")):
		return nil, nil, unsupported(http.StatusBadRequest, "_summary takes only count or false")
	case q.Get("_summary") != "count":
		p.count = min(count, maxPageEntries)
	}
	if q.Has("_page") {
		if err := p.parsePage(q.Get("_page")); err != nil {
			return nil, nil, err
		}
	}
	rest = maps.Clone(q)
	if r.format != "" {
		q.Set("_format", r.format)
	}
	for _, name := range pagingParameters {
		delete(rest, name)
	}
	return p, rest, nil
}

const pagePrefix = "at"

var errPageExpired = problemf(http.StatusGone, "expired", "the page is of another log, era or release: begin again at the first")

func (p *paging) parsePage(text string) error {
	place, tag, _ := strings.Cut(text, "-")
	digits, isPosition := strings.CutPrefix(place, pagePrefix)
	digits, ordinal, _ := strings.Cut(digits, ".")
	skip, badSkip := strconv.ParseUint(cmp.Or(ordinal, "0"), 10, 31)
	mark, badMark := parseChartTag(tag)
	position, err := strconv.ParseUint(digits, 10, 64)
	if badMark != nil || badSkip != nil || err != nil {
		return invalid("_page must come from a Bundle's link")
	} else if !isPosition {
		return errPageExpired
	}
	p.asOf, p.begin, p.skip = &mark, new(ledger.Position(position)), int(skip)
	return nil
}

// wasShown reports whether a resource belongs to an earlier page.
func (p *paging) wasShown(e *entry) bool {
	switch {
	case p.begin == nil:
		return false
	case p.oldestFirst:
		return e.position < *p.begin
	}
	return e.position > *p.begin
}

// pin fixes the mark that the pages are as of. A client may not look at warnings, so an answer that is not whole is given only if asked for.
func (p *paging) pin(c *chart, isWhole bool) (warnings []r4.Object, _ error) {
	p.asOf = cmp.Or(p.asOf, new(c.mark()))
	switch {
	case p.asOf.Position < c.links.Changed:
		return nil, problemf(http.StatusGone, "expired", "a link or an undo has changed the patient's chart since the first page: begin again at the first")
	case p.asOf.Era != c.mark().Era || p.asOf.Position > c.asOf.Position:
		return nil, errPageExpired
	case isWhole:
		return nil, nil
	case !p.partial:
		return nil, c.incomplete("if earlier ones cannot matter, add partial=true")
	}
	return []r4.Object{issue("warning", codeIncomplete, c.incomplete("there may be earlier ones").Error())}, nil
}

func (p *paging) sees(e *entry) bool { return e.position < p.asOf.Position }

// bundle returns the page. It takes all that the pages show, oldest first, and a function that begins an entry of the Bundle.
func (p *paging) bundle(kind string, all []*entry, warnings []r4.Object, describe func(*entry) r4.Object) r4.Object {
	if !p.oldestFirst {
		slices.Reverse(all)
	}
	var items []r4.Object
	next := 0
	for next < len(all) && p.wasShown(all[next]) {
		next++
	}
	for skipped := 0; skipped < p.skip && next < len(all) && all[next].position == *p.begin; skipped++ {
		next++
	}
	for bytes := 0; next < len(all) && len(items) < p.count && bytes < maxPageBytes; next++ {
		item, resource := describe(all[next]), all[next].resource()
		item["fullUrl"] = p.base + "/" + all[next].path()
		item["resource"] = jsontext.Value(resource)
		items = append(items, item)
		bytes += len(resource)
	}
	links := []r4.Object{p.link("self", p.query)}
	if next < len(all) && p.count > 0 {
		query := maps.Clone(p.query)
		place := fmt.Sprint(all[next].position)
		if first := slices.IndexFunc(all, func(e *entry) bool { return e.position == all[next].position }); first < next {
			place += fmt.Sprint(".", next-first)
		}
		query.Set("_page", pagePrefix+place+"-"+chartTag(*p.asOf))
		links = append(links, p.link("next", query))
	}
	if len(warnings) > 0 {
		item, resource, id := searchMode("outcome"), outcome(warnings...), uuid.New()
		resource["id"] = id.String()
		item["fullUrl"] = id.URN()
		item["resource"] = resource
		items = append(items, item)
	}
	bundle := r4.Object{"resourceType": "Bundle", "id": uuid.NewString(), "type": kind, "total": len(all), "link": links}
	if len(items) > 0 {
		bundle["entry"] = items
	}
	return bundle
}

func (p *paging) link(relation string, query url.Values) r4.Object {
	return r4.Object{"relation": relation, "url": strings.TrimSuffix(p.base+"/"+p.path+"?"+query.Encode(), "?")}
}
