# The usual checks. `.ci/run` installs what they need, and runs all but quick and bench.

CORES := $(shell getconf _NPROCESSORS_ONLN)
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
SEEDS ?= 1000
FUZZ_RUNS ?= 20000

.PHONY: build quick test test-all race race-real race-no-clock race-virtual race-replicate lint sim fuzz bench

build:
	go build -o bin/ ./cmd/...

# The formats, the auditor, the core and the mempool, with no processes or sockets.
quick:
	go test ./ledger ./audit ./internal/pack ./internal/consensus/...

# This fits on two cores, since it leaves out the slow tests. test-all and the race targets leave out none.
test:
	go test ./...

test-all race race-real race-no-clock race-virtual race-replicate: export KESTREL_SLOW_TESTS = 1

test-all:
	go test ./...

# By default the race detector maps its shadow memory anew for each allocation over 64 KiB. That interrupts every processor, and
# in a virtual machine takes longer than all the rest of a story that moves megabytes. This has it clear the memory instead.
# The figure must stay under heap.pieceBytes, or each node's untouched pieces would take 1.6 GB.
race race-real race-no-clock race-virtual race-replicate: export GORACE = clear_shadow_mmap_threshold=4194303

# The race detector itself crashes on virtual clocks, whose timers share one race context, unless they have one processor.
# It then sees fewer schedules, so the e2e tests race those packages on many.
VIRTUAL_CLOCKS = $(shell grep -rl '"testing/synctest"' internal | xargs -n 1 dirname | sort -u)
# The replicator's tests are long on one processor, so each has a process of its own.
REPLICATE = internal/replicate
# Each story of whole nodes would take minutes. The e2e tests race the same code.
WHOLE_NODES = internal/lab/sim/whole

# These have no clock at all.
NO_CLOCK = ledger audit $(wildcard internal/consensus/*)

# With -j the four parts run side by side. The demo runs after them, and picks its rate by the processors that it may use.
race: race-real race-no-clock race-virtual race-replicate
	GOMAXPROCS=2 go test -race ./cmd/kestrel -run 'TestDemo$$'

# Nodes built this way are many times slower, so few clusters run at once. The simulator has one goroutine.
race-real:
	go test -race -p $$((2 + $(CORES) / 32)) -parallel $$((($(CORES) + 9) / 10)) -timeout 30m -skip 'TestDemo$$' \
		$$(go list ./... | grep -v $(foreach p,internal/lab/sim $(NO_CLOCK) $(VIRTUAL_CLOCKS),-e '/$(p)$$'))

# The other three parts take few processors, and give way to the clusters.
FEW = $$((($(CORES) + 7) / 8))

race-no-clock:
	nice go test -race -p 1 -parallel $(FEW) -timeout 30m $(addprefix ./,$(NO_CLOCK))

race-virtual:
	nice go test -race -p $(FEW) -cpu 1 -timeout 30m $(addprefix ./,$(filter-out $(REPLICATE) $(WHOLE_NODES),$(VIRTUAL_CLOCKS)))

race-replicate:
	go test -race -list Test ./$(REPLICATE) | grep '^Test' | \
		xargs -P $(FEW) -I {} nice go test -race -cpu 1 -timeout 30m -run '^{}$$' ./$(REPLICATE)

lint:
	go mod tidy -diff
	$(GOLANGCI_LINT) run ./...

sim:
	go test ./internal/lab/sim -run 'TestExplore$$|TestForks$$|TestGhosts$$|TestRogues$$' -timeout 60m -seeds $(SEEDS)

# Every fuzz target, for a number of runs and not a time, so that a busy machine does the same work.
fuzz:
	grep -rHo --include='*_test.go' --exclude-dir=compare '^func Fuzz[A-Za-z]*' . | sed -E 's|/[^/]*:func | |' | \
		xargs -L 1 -P $$((($(CORES) + 3) / 4)) sh -c 'go test "$$0" -run "^$$" -fuzz "^$$1$$" -fuzztime $(FUZZ_RUNS)x -fuzzminimizetime 200x -parallel 4'

bench:
	go test -run '^$$' -bench . ./ledger ./audit ./internal/consensus/... ./internal/lab/sim ./internal/store/... ./internal/archive/... ./internal/index
