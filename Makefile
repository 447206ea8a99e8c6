# The usual checks. `.ci/run` installs what they need, and runs all but quick and bench.

CORES := $(shell getconf _NPROCESSORS_ONLN)
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
SEEDS ?= 1000
FUZZ_RUNS ?= 20000

.PHONY: build quick test race lint sim fuzz bench

build:
	go build -o bin/ ./cmd/...

# The formats, the auditor, the core and the mempool, with no processes or sockets.
quick:
	go test ./ledger ./audit ./internal/pack ./internal/consensus/... ./internal/datapath/mempool

test:
	go test ./...

# The race detector itself crashes on virtual clocks, whose timers share one race context, unless they have one processor.
# It then sees fewer schedules, so the e2e tests race those packages on many.
VIRTUAL_CLOCKS = $(shell grep -rl '"testing/synctest"' internal | xargs -n 1 dirname | sort -u)

# Nodes built this way are many times slower, so few clusters run at once. The simulator has one goroutine.
# The demo picks its rate by the processors that it may use.
race:
	go test -race -p $$((2 + $(CORES) / 32)) -parallel $$((($(CORES) + 9) / 10)) -timeout 30m -skip 'TestDemo$$' \
		$$(go list ./... | grep -v $(foreach p,internal/lab/sim $(VIRTUAL_CLOCKS),-e '/$(p)$$'))
	go test -race -cpu 1 -timeout 30m $(addprefix ./,$(VIRTUAL_CLOCKS))
	GOMAXPROCS=2 go test -race ./cmd/kestrel -run 'TestDemo$$'

lint:
	go mod tidy -diff
	$(GOLANGCI_LINT) run ./...

sim:
	go test ./internal/lab/sim -run 'TestExplore$$|TestForks$$|TestRogues$$' -timeout 60m -seeds $(SEEDS)

# Every fuzz target, for a number of runs and not a time, so that a busy machine does the same work.
fuzz:
	grep -rHo --include='*_test.go' --exclude-dir=compare '^func Fuzz[A-Za-z]*' . | sed -E 's|/[^/]*:func | |' | \
		xargs -L 1 -P $$((($(CORES) + 3) / 4)) sh -c 'go test "$$0" -run "^$$" -fuzz "^$$1$$" -fuzztime $(FUZZ_RUNS)x -fuzzminimizetime 200x -parallel 4'

bench:
	go test -run '^$$' -bench . ./ledger ./audit ./internal/consensus/... ./internal/lab/sim ./internal/storage/...
