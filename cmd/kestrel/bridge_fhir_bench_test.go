package main

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/fhir"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/scratch"
)

// A fhirBench is seven acceptors, and bridges in this process.
type fhirBench struct {
	*testing.B
	log *client.Client
	web *http.Client
}

const fhirConnections = 500

func (b fhirBench) must(err error) {
	if err != nil {
		b.Fatal(err)
	}
}

func newFHIRBench(tb *testing.B) fhirBench {
	b := fhirBench{B: tb, web: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: fhirConnections}}}
	c, err := scratch.Start(b.Context(), dev.Options{Acceptors: 7})
	b.must(err)
	b.Cleanup(func() { b.must(c.Remove()) })
	profile, err := client.LoadProfile(c.ProfilePath())
	b.must(err)
	b.log, err = client.Dial(b.Context(), profile, client.Options{})
	b.must(err)
	b.Cleanup(func() { _ = b.log.Close() })
	return b
}

// bridge starts one with nothing in its cache, and returns the URL of its orders.
func (b fhirBench) bridge() string {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", anyLoopbackPort)
	b.must(err)
	go func() {
		_ = fhir.Bridge{Client: b.log, ResendWindow: hl7.DefaultResendWindow, Logger: slog.Default()}.Serve(b.Context(), listener)
	}()
	return fhir.BaseURL(listener.Addr().String(), false) + "/MedicationRequest"
}

// create sends n orders with a note of the given size, and returns their waits, shortest first. Each connection waits for each answer.
func (b fhirBench) create(url string, n, connections, noteBytes int, patient func(order int) int) []time.Duration {
	var note strings.Builder
	for note.Len() < noteBytes {
		note.WriteString(rand.Text())
	}
	more := `,"note":[{"text":"` + note.String() + `"}],"dosageInstruction":[{"timing":{"repeat":{"frequency":1,"period":1,"periodUnit":"d"}},` +
		`"doseAndRate":[{"doseQuantity":{"value":5,"unit":"mg"}}]}],"authoredOn":"2027-01-04T12:00:00Z","requester":{"reference":"Practitioner/1"}`
	before, err := b.log.End(b.Context(), true)
	b.must(err)
	waits := make([]time.Duration, n)
	var sent atomic.Int64
	var senders sync.WaitGroup
	for range connections {
		senders.Go(func() {
			for i := int(sent.Add(1)); i <= n; i = int(sent.Add(1)) {
				began, number := time.Now(), rand.Text()
				a := callFHIR(b.Context(), b.web, http.MethodPost, url, fhirOrder(fmt.Sprint(patient(i)), number, more), "")
				waits[i-1] = time.Since(began)
				if a.status != http.StatusCreated || !strings.Contains(a.body, number) {
					b.Errorf("the answer is %d %.500s", a.status, a.body)
					return
				}
			}
		})
	}
	senders.Wait()
	if after, err := b.log.End(b.Context(), true); int(after-before) != n {
		b.Fatalf("%d orders made %d entries: %v", n, after-before, err)
	}
	slices.Sort(waits)
	return waits
}

func BenchmarkFHIRCreate(tb *testing.B) {
	each := func(order int) int { return order }
	for _, c := range []struct {
		name                   string
		connections, noteBytes int
		patient                func(order int) int
	}{
		{"1KB/new-patients", fhirConnections, 500, each},
		{"1KB/5000-patients", fhirConnections, 500, func(order int) int { return order % 5000 }},
		// Of 100,000 patients, the busiest has 316 times an even share.
		{"1KB/uneven", fhirConnections, 500, func(int) int { return int(100_000 * math.Pow(mathrand.Float64(), 2)) }},
		{"100KB", 64, 100_000, each},
		{"1MB", 16, 1_000_000, each},
	} {
		tb.Run(c.name, func(tb *testing.B) {
			b := newFHIRBench(tb)
			url := b.bridge()
			b.create(url, 1, 1, 1, each) // the node begins its index
			b.ResetTimer()
			waits := b.create(url, b.N, c.connections, c.noteBytes, c.patient)
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "orders/s")
			b.ReportMetric(float64(waits[b.N*99/100].Milliseconds()), "p99-ms")
		})
	}
}

// BenchmarkFHIRUncached gives b.N patients ten orders each, and then times one more for each through a new bridge.
func BenchmarkFHIRUncached(tb *testing.B) {
	b := newFHIRBench(tb)
	patient := func(order int) int { return order % b.N }
	b.create(b.bridge(), 10*b.N, fhirConnections, 500, patient)
	b.ResetTimer()
	b.create(b.bridge(), b.N, 64, 500, patient)
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "orders/s")
}

// BenchmarkFHIRHistory gives one patient b.N orders, and then times a new bridge's first and second requests about that patient.
func BenchmarkFHIRHistory(tb *testing.B) {
	b := newFHIRBench(tb)
	one := func(int) int { return 1 }
	search := func(url, patient string, total int) time.Duration {
		began := time.Now()
		a := callFHIR(b.Context(), b.web, http.MethodGet, url+"?patient.identifier=urn:nhs|SECRET-"+patient, "", "")
		if !strings.Contains(a.body, fmt.Sprintf(`"total":%d,`, total)) {
			b.Fatalf("the answer is %d %.500s", a.status, a.body)
		}
		return time.Since(began)
	}
	url := b.bridge()
	b.create(url, 1, 1, 1, func(int) int { return 0 })
	search(url, "0", 1) // two nodes begin their indexes
	began := time.Now()
	b.create(b.bridge(), b.N, 4, 500, one)
	b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "orders/s")
	for i, which := range []string{"first", "second"} {
		b.ReportMetric(search(url, "1", b.N+i).Seconds()*1000, which+"-search-ms")
		b.ReportMetric(b.create(url, 1, 1, 500, one)[0].Seconds()*1000, which+"-create-ms")
	}
}
