package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	s3Error   = `<?xml version="1.0"?><Error><Code>%s</Code></Error>`
	proxyPage = "<html><body>Back soon</body></html>"
)

// newFaulty returns ten archived blocks in a store that has since begun to give one answer to some requests.
func newFaulty(t *testing.T, to func(*http.Request) bool, status int, body string) *sample {
	var failing atomic.Bool
	s := newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
		if !failing.Load() || !to(r) {
			return false
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.WriteHeader(status)
		fmt.Fprint(w, body)
		return true
	})).fill(10)
	failing.Store(true)
	return s
}

func listings(r *http.Request) bool { return r.URL.Query().Has("list-type") }
func changes(r *http.Request) bool  { return r.Method != http.MethodGet }

func lastSegment(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/010-")
}

func TestAnAnswerThatIsNoListingIsNotAnEmptyOne(t *testing.T) {
	for _, body := range []string{fmt.Sprintf(s3Error, "InternalError"), proxyPage, "", "<ListBucketResult><Name>"} {
		if top, err := newFaulty(t, listings, http.StatusOK, body).reader().Top(t.Context()); err == nil || Unusable(err) {
			t.Errorf("given %q, the archive is said to end at block %d: %v", body, top, err)
		}
	}
}

func TestAListedObjectThatIsNotGivenIsNotLost(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
	}{
		{http.StatusOK, fmt.Sprintf(s3Error, "InternalError")},
		{http.StatusOK, strings.Repeat(proxyPage, 1000)},
		{http.StatusOK, ""},
		{http.StatusNotFound, proxyPage},
		{http.StatusNotFound, fmt.Sprintf(s3Error, "NoSuchKey")},
	} {
		s := newFaulty(t, lastSegment, c.status, c.body)
		if _, err := s.reader().Read(t.Context(), 8, 1); err == nil || Lacks(err) {
			t.Errorf("given %d %.40q, a read is told: %v", c.status, c.body, err)
		}
		if err := ReadEvidence(t.Context(), s.address, s.log.ID, func(*blockstore.Evidence) error { return nil }); err == nil {
			t.Errorf("given %d %.40q, an audit lacks a segment and is not told", c.status, c.body)
		}
	}
}

func TestAnObjectThatComesWithNoLengthIsRead(t *testing.T) {
	var s *sample
	var chunked atomic.Pointer[[]byte]
	s = newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
		data := chunked.Load()
		if data == nil || !strings.HasSuffix(r.URL.Path, s.names[0].path(Evidence)) {
			return false
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.(http.Flusher).Flush()
		_, _ = w.Write(*data)
		return true
	})).fill(5)
	data, err := s.bucket.get(t.Context(), s.names[0].path(Evidence), s.names[0].Bytes)
	check(t, err)
	chunked.Store(&data)
	_, err = s.reader().Get(t.Context(), s.names[0], EvidenceOnly)
	check(t, err)
}

func TestAPutThatIsAnsweredWithAnErrorHasFailed(t *testing.T) {
	for _, body := range []string{fmt.Sprintf(s3Error, "InternalError"), proxyPage} {
		s := newFaulty(t, changes, http.StatusOK, body)
		if s.PutSnapshot(t.Context(), marker, 0, s.log.State.Snapshot(1)) == nil {
			t.Errorf("given %q, the snapshot is taken to be stored", body)
		}
	}
}

func TestAnOutageDoesNotPassForProtection(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusInternalServerError, http.StatusTooManyRequests} {
		s := newFaulty(t, func(r *http.Request) bool { return changes(r) && r.Header.Get("If-None-Match") == "" }, status, "")
		if err := s.Probe(t.Context()); err == nil || errors.Is(err, ErrDeletable) {
			t.Errorf("given %d, a probe gives %v", status, err)
		}
	}
}

func TestAFolderThatGoesAwayIsNotAnEmptyOne(t *testing.T) {
	mount := t.TempDir() + "/mount"
	s := newSample(t, "file://"+mount).fill(10)
	check(t, errors.Join(os.Rename(mount, mount+".away"), os.Mkdir(mount, 0o700)))
	if top, err := s.reader().Top(t.Context()); err == nil || Unusable(err) {
		t.Errorf("the archive is said to end at block %d: %v", top, err)
	}
	if _, err := s.reader().Get(t.Context(), s.names[0], EvidenceOnly); err == nil || Unusable(err) {
		t.Errorf("a segment is said to be lost: %v", err)
	}
	if _, err := s.Marker(t.Context()); !errors.Is(err, ErrNoMarker) {
		t.Errorf("the marker: %v", err)
	}
	check(t, errors.Join(os.Remove(mount), os.Rename(mount+".away", mount)))
	s.wantBlock(s.reader(), s.log, 10)
}

func TestKnownBugAListingThatLagsPassesForTheEnd(t *testing.T) {
	s := newFaulty(t, listings, http.StatusOK, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	top, err := s.reader().Top(t.Context())
	if check(t, err); top != 10 {
		err = fmt.Errorf("the archive is said to end at block %d", top)
	}
	knownbug.Expect(t, err, "is said to end")
}

func TestAnObjectOfAnotherVersionIsRefusedAsSuch(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(5)
	n := s.names[0]
	data, err := s.bucket.get(t.Context(), n.path(Evidence), n.Bytes)
	check(t, err)
	data[len("kestrel")] = 99
	n.Hash = sha256.Sum256(data)
	check(t, s.bucket.put(t.Context(), n.path(Evidence), data, false))
	if _, err := s.reader().Get(t.Context(), n, EvidenceOnly); !Unusable(err) || !strings.Contains(err.Error(), "format version 99") {
		t.Errorf("got %v", err)
	}
}

// Each first acceptor puts a marker of its own, on condition that there is none.
func TestALateMarkerDoesNotReplaceTheRecordedOneIfTheStoreIgnoresConditions(t *testing.T) {
	var ignoring atomic.Bool
	s := newSample(t, serveS3(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if ignoring.Load() {
			r.Header.Del("If-None-Match")
		}
		return false
	}))
	ignoring.Store(true)
	for _, err := range []error{s.Mark(t.Context(), ledger.Hash{}), s.Probe(t.Context())} {
		if !errors.Is(err, ErrIgnoresConditions) {
			t.Errorf("got %v", err)
		}
	}
	check(t, s.CheckMarker(t.Context(), marker))
}

func TestWithheldOutlinesAreTakenFromTheBodies(t *testing.T) {
	outlines := func(r *http.Request) bool { return lastSegment(r) && strings.Contains(r.URL.Path, "/outlines/") }
	for _, status := range []int{http.StatusNotFound, http.StatusForbidden} {
		s := newFaulty(t, outlines, status, "")
		s.wantBlock(s.reader(), s.log, 8)

		p, err := s.reader().Find(t.Context(), 8, EvidenceOnly)
		check(t, err)
		s.lose(Bodies, p.bodies)
		if _, err := s.reader().Outlines(t.Context(), 8, 1); !errors.Is(err, ErrWithheld) || Lacks(err) {
			t.Errorf("given %d, and with no other copy, a read is told: %v", status, err)
		}
	}
}

func TestARangedReadThatFailsDoesNotShowThatOutlinesAreLost(t *testing.T) {
	ranged := func(r *http.Request) bool { return r.Header.Get("Range") != "" }
	for _, c := range []struct {
		status int
		body   string
	}{
		{http.StatusNotFound, proxyPage},
		{http.StatusRequestedRangeNotSatisfiable, ""},
		{http.StatusOK, proxyPage},
		{http.StatusOK, strings.Repeat(proxyPage, 1000)},
	} {
		s := newFaulty(t, ranged, c.status, c.body)
		p, err := s.reader().Find(t.Context(), 8, EvidenceOnly)
		check(t, err)
		s.lose(Outlines, p.outlines)
		s.wantBlock(s.reader(), s.log, 8)
	}
}
