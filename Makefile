# The usual checks. `.ci/run` is everything that must pass, and installs what it needs.

CORES := $(shell getconf _NPROCESSORS_ONLN)
GOLANGCI_LINT ?= go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
SEEDS ?= 1000
FUZZ_RUNS ?= 20000

.PHONY: build quick check test test-all race lint lint-python sim fuzz bench

build:
	go build -o bin/ ./cmd/...

# The formats, the auditor, the core and the mempool, with no processes or sockets.
quick:
	go test ./ledger ./audit ./internal/pack ./internal/consensus/...

# Run this after each change. It vets every package, and tests all but those that spend minutes on whole clusters.
CLUSTERS = /cmd/|/examples/|/lab/(e2e|faults|chaos|sim/whole|links)$$|/internal/dev$$|/tools/bench$$
check:
	go vet ./...
	go test -short -vet=off $$(go list ./... | grep -Ev '$(CLUSTERS)')

# This fits on two cores, since it leaves out the slow tests. test-all and race leave out none.
test:
	go test -timeout 30m ./...

test-all:
	KESTREL_SLOW_TESTS=1 go test -timeout 30m ./...

# Raced clusters need room, and virtual clocks need one processor, so CI's scheduler runs these.
race:
	.ci/run -only '^race '

lint:
	go mod tidy -diff
	$(GOLANGCI_LINT) run ./... ./.ci/schedule
	for module in outside compare compare/yardstick; do (cd $$module && $(GOLANGCI_LINT) run ./...) || exit; done

# ruff.toml says which files are checked. mypy takes each alone, since scripts in different folders may share a name.
lint-python:
	ruff check --no-cache
	ruff check --show-files | sed 's|^$(CURDIR)||' | grep '\.py$$' | grep -Ev '/(tests|testdata)/|/test_[^/]*$$' | \
		xargs -r -I {} mypy --config-file mypy.ini .{}

sim:
	go test ./internal/lab/sim -run 'TestExplore$$|TestExploreImages$$|TestForks$$|TestGhosts$$|TestRogues$$' -timeout 60m -seeds $(SEEDS)
	go test ./internal/lab/sim/stores -run 'LastCopy$$' -timeout 60m -seeds $(SEEDS)

# Every fuzz target, for a number of runs and not a time, so that a busy machine does the same work.
fuzz:
	grep -rHo --include='*_test.go' --exclude-dir=compare '^func Fuzz[A-Za-z]*' . | sed -E 's|/[^/]*:func | |' | \
		xargs -L 1 -P $$((($(CORES) + 3) / 4)) sh -c 'go test "$$0" -run "^$$" -fuzz "^$$1$$" -fuzztime $(FUZZ_RUNS)x -fuzzminimizetime 200x -parallel 4'

bench:
	go test -run '^$$' -bench . ./ledger ./audit ./internal/consensus/... ./internal/lab/sim ./internal/store/... ./internal/archive/... ./internal/index
