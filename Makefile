GO ?= go
TEST_FLAGS ?=
OLD_RELEASE ?= 67e65ec4 f7709667 b2fc85d
RACE_SEEDS ?= 15
VERSION ?= $(shell sh deploy/version.sh)
# The minisign public keys, separated by commas, whose releases a peer installs. Without one, it never updates itself.
UPDATE_KEYS ?=
BUILD_PACKAGE = github.com/selwyn-commons/holdfast/internal/base/buildinfo
LINK_FLAGS = -X $(BUILD_PACKAGE).version=$(VERSION) -X $(BUILD_PACKAGE).updateKeys=$(UPDATE_KEYS)
PEER_PACKAGES = ./internal/peer/... ./internal/base/fsutil ./internal/base/pebbleutil ./internal/protocol/link/... ./internal/protocol/release
SIMULATION_PACKAGE = internal/coordinator/shardleader

.PHONY: build demo test test-race test-race-packages test-race-simulation test-windows test-arm check check-known-issues check-planted-bugs check-upgrade lint vet-platforms generate release clean

build:
	CGO_ENABLED=0 $(GO) build -trimpath -ldflags '$(LINK_FLAGS)' -o bin/ ./cmd/holdfast ./cmd/holdfast-peer ./cmd/holdfast-lab

demo: build
	bin/holdfast-lab demo

# For example: make test TEST_FLAGS='-run Range'
# Go's cache of results does not know that the cluster tests run the program, so -count turns it off.
test: build
	HOLDFAST_TEST_EXECUTABLE='$(CURDIR)/bin/holdfast' $(GO) test -count 1 -timeout 30m $(TEST_FLAGS) ./...

test-race: test-race-packages test-race-simulation

# The cluster tests run only those that each package passes to clustertest.Main, against servers with the race detector.
test-race-packages:
	CGO_ENABLED=1 $(GO) build -race -o bin/race/ ./cmd/holdfast
	CGO_ENABLED=1 HOLDFAST_TEST_RACE_EXECUTABLE='$(CURDIR)/bin/race/holdfast' $(GO) test -race -count 1 -timeout 30m $(TEST_FLAGS) \
		$$($(GO) list ./... | grep -v '/$(SIMULATION_PACKAGE)$$')

# The race detector slows the random fault simulation, so that runs fewer seeds here unless RACE_SEEDS is 200.
test-race-simulation:
	CGO_ENABLED=1 $(GO) test -race -count 1 -timeout 30m ./$(SIMULATION_PACKAGE) -seeds $(RACE_SEEDS)

# The peer's tests, built for Windows and run under Wine, and then a new user's path with the Windows release. The script lists the packages that it needs.
test-windows:
	GO=$(GO) sh tools/wine-test.sh -timeout 5m $(TEST_FLAGS) $(PEER_PACKAGES)

# The same tests, built for 32-bit ARM. They need qemu-arm, from Debian's qemu-user, under which a test cannot start itself.
test-arm:
	CGO_ENABLED=0 GOOS=linux GOARCH=arm GOARM=6 $(GO) test -exec qemu-arm -skip TestKernelBootIDIsEqualInTwoProcesses -timeout 20m $(TEST_FLAGS) $(PEER_PACKAGES)

# At least 10 million requests over 21 seeds of faults. Needs Linux. As root, add CHECK_FLAGS='--loop-disks --read-errors'.
check: build
	bin/holdfast-lab check --seeds 21 --duration 150s --operations 500000 --read-rate 30000 --write-rate 150 --clock-skew-source . $(CHECK_FLAGS)

# The expected failures that need a cluster under load. Needs Linux and Python 3, and for some of them root.
check-known-issues: build
	python3 -B tools/known-issues/run.py

check-planted-bugs:
	$(GO) test -timeout 30m -v ./internal/lab/check -run 'PlantedBugs|LoopDisk' -planted-bugs
	$(GO) test -timeout 1h -v ./internal/e2e/namesim -run PlantedBugs -planted-bugs

# Upgrades under load from each Git revision in OLD_RELEASE to the working tree: in the documented order, and in mistaken ones.
# The runs are sequential, because they use the same fixed ports.
check-upgrade:
	set -e; for revision in $(OLD_RELEASE); do \
		echo "Upgrading from $$revision"; \
		rm -rf bin/.old-release; mkdir -p bin/.old-release; \
		git archive $$revision | tar -x -C bin/.old-release; \
		CGO_ENABLED=0 $(GO) build -C bin/.old-release -trimpath -buildvcs=false -o holdfast ./cmd/holdfast; \
		$(GO) test -count 1 -v ./internal/e2e/upgrade -run TestOldRelease -old-executable '$(CURDIR)/bin/.old-release/holdfast'; \
	done

lint:
	$(GO) vet ./...
	$(GO) tool -modfile=tools/lint/go.mod golangci-lint run

# Volunteers run the peer on these systems too.
vet-platforms:
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 $(GO) build ./cmd/...
	CGO_ENABLED=0 GOOS=windows GOARCH=amd64 $(GO) vet ./...
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 $(GO) build ./cmd/...
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 $(GO) vet ./...
	CGO_ENABLED=0 GOOS=linux GOARCH=arm $(GO) vet ./...

# Needs buf and protoc-gen-go on PATH. The generated files are committed.
generate:
	buf generate

# Archives for Linux, Windows and macOS, and container images, in dist/release. The version is the Git tag, or else the commit.
release:
	GO=$(GO) VERSION='$(VERSION)' UPDATE_KEYS='$(UPDATE_KEYS)' sh deploy/release.sh

clean:
	rm -rf bin dist
