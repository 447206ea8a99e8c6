package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"example.com/kestrel/ledger"
)

// The client pauses after a passing error though it will not try again.
func init() { minio.DefaultRetryUnit = 0 }

func answerWith(status int, code string) func(http.ResponseWriter) {
	return func(w http.ResponseWriter) {
		w.WriteHeader(status)
		fmt.Fprintf(w, s3Error, code)
	}
}

// serveAltered returns the address of an S3 server that has done each request before alter is given its answer to pass on.
func serveAltered(t *testing.T, alter func(http.ResponseWriter, *http.Request, *httptest.ResponseRecorder)) string {
	address, endpoint, _ := strings.Cut(serveS3(t, nil), "endpoint=")
	target, err := url.Parse(endpoint)
	check(t, err)
	store := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, r)
		alter(w, r, answer)
	}))
	t.Cleanup(server.Close)
	return address + "endpoint=" + server.URL
}

func passOn(w http.ResponseWriter, answer *httptest.ResponseRecorder, body string) {
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	fmt.Fprint(w, body)
}

func TestEveryPutHasTheDigestThatObjectLockRequires(t *testing.T) {
	newSample(t, serveS3(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && r.Header.Get("Content-Md5") == "" {
			t.Errorf("%s has none", r.URL.Path)
		}
		return false
	})).fill(5)
}

// Two requests of every three fail, after they have taken effect.
func TestPassingErrorsAreWaitedOut(t *testing.T) {
	faults := map[string]func(http.ResponseWriter){
		"SlowDown":       answerWith(http.StatusServiceUnavailable, "SlowDown"),
		"InternalError":  answerWith(http.StatusInternalServerError, "InternalError"),
		"RequestTimeout": answerWith(http.StatusBadRequest, "RequestTimeout"),
		"a conflict":     answerWith(http.StatusConflict, "ConditionalRequestConflict"),
		"a proxy's":      answerWith(http.StatusBadGateway, ""),
		"too many":       answerWith(http.StatusTooManyRequests, ""),
		"no answer":      func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"half an answer": nil,
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int64
			s := newSample(t, serveAltered(t, func(w http.ResponseWriter, _ *http.Request, answer *httptest.ResponseRecorder) {
				switch body := answer.Body.String(); {
				case requests.Add(1)%3 == 0:
					passOn(w, answer, body)
				case fault != nil:
					fault(w)
				default:
					passOn(w, answer, body[:len(body)/2])
					w.(http.Flusher).Flush()
					panic(http.ErrAbortHandler)
				}
			})).fill(10)
			s.wantBlock(s.reader(), s.log, 8)
		})
	}
}

func TestForgottenConnectionsCostOneTimeout(t *testing.T) {
	const pooled = 4
	var forgotten sync.Map
	var filling atomic.Bool
	var full sync.WaitGroup
	s := newSample(t, serveS3(t, func(_ http.ResponseWriter, r *http.Request) bool {
		if filling.Load() {
			forgotten.Store(r.RemoteAddr, true)
			full.Done()
			full.Wait()
		} else if _, silent := forgotten.Load(r.RemoteAddr); silent {
			<-r.Context().Done()
			return true
		}
		return false
	}))
	list := func(within time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		_, err := s.bucket.list(ctx, "", "", 1)
		return err
	}
	full.Add(pooled)
	filling.Store(true)
	var calls sync.WaitGroup
	for range pooled {
		calls.Go(func() { check(t, list(time.Minute)) })
	}
	calls.Wait()
	filling.Store(false)

	if err := list(200 * time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal("a call on a forgotten connection gave:", err)
	}
	check(t, list(20*time.Second))
}

func TestAWrongClockOrKeyIsNoVerdictOnAnObjectOrAPolicy(t *testing.T) {
	for code, says := range map[string]string{skewCode: "15 minutes", "InvalidAccessKeyId": "", "SignatureDoesNotMatch": "", "ExpiredToken": ""} {
		unconditional := func(r *http.Request) bool { return changes(r) && r.Header.Get("If-None-Match") == "" }
		s := newFaulty(t, func(r *http.Request) bool { return lastSegment(r) || unconditional(r) }, http.StatusForbidden, fmt.Sprintf(s3Error, code))
		_, readErr := s.reader().Read(t.Context(), 8, 1)
		for _, err := range []error{readErr, s.Probe(t.Context())} {
			if err == nil || Unusable(err) || errors.Is(err, ErrDeletable) || !strings.Contains(err.Error(), says) {
				t.Errorf("given %s: %v", code, err)
			}
		}
	}
}

func TestAListingsQuirksHideNothing(t *testing.T) {
	rows := regexp.MustCompile(`(?s)<Contents>.*?</Contents>`)
	row := func(key string) string { return "<Contents><Key>" + key + "</Key></Contents>" }
	before := func(first func(url.Values) string) func(string, url.Values) string {
		return func(page string, query url.Values) string {
			return strings.Replace(page, "<Contents>", first(query)+"<Contents>", 1)
		}
	}
	for name, quirk := range map[string]func(page string, query url.Values) string{
		"the name to start after": before(func(q url.Values) string { return row(q.Get("start-after")) }),
		"a folder":                before(func(q url.Values) string { return row(q.Get("prefix") + "z/") }),
		"another prefix":          before(func(url.Values) string { return row("zebra") }),
		"a stray too early":       before(func(q url.Values) string { return row(q.Get("prefix") + "z") }),
		"a stray too late": func(page string, q url.Values) string {
			return strings.Replace(page, "</Contents>", "</Contents>"+row(q.Get("start-after")+"!"), 1)
		},
		"each name twice": func(page string, _ url.Values) string { return rows.ReplaceAllString(page, "$0$0") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSample(t, serveAltered(t, func(w http.ResponseWriter, r *http.Request, answer *httptest.ResponseRecorder) {
				body := answer.Body.String()
				if listings(r) {
					answer.Header().Del("Content-Length")
					body = quirk(body, r.URL.Query())
				}
				passOn(w, answer, body)
			}))
			for h := ledger.Height(1); h <= 40; h++ {
				s.store(s.log, h, h)
			}
			count := 0
			check(t, s.each(t.Context(), Evidence, 1, func(Name) bool { count++; return true }))
			if count != 40 {
				t.Errorf("it lists %d segments of 40", count)
			}
		})
	}
}

func TestAListingThatIsOutOfOrderIsAnError(t *testing.T) {
	s := newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
		if prefix := r.URL.Query().Get("prefix"); listings(r) {
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%s%s</Key></Contents><Contents><Key>%[1]s%[3]s</Key></Contents></ListBucketResult>",
				strings.TrimSuffix(prefix, string(Evidence)+"/"), nameAt(maxHeight, 0).path(Evidence), nameAt(maxHeight-1, 0).path(Evidence))
		}
		return listings(r)
	}))
	if _, err := s.reader().Top(t.Context()); !errors.Is(err, errOutOfOrder) {
		t.Errorf("got %v", err)
	}
}

func TestAStoreThatDeletesOnlyInBatchesIsNotProtected(t *testing.T) {
	s := newFaulty(t, func(r *http.Request) bool {
		return r.Method == http.MethodDelete || r.Method == http.MethodPut && r.Header.Get("If-None-Match") == ""
	}, http.StatusForbidden, "")
	if err := s.Probe(t.Context()); !errors.Is(err, ErrDeletable) {
		t.Errorf("a probe gives %v", err)
	}
}
