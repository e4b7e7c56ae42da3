# Go and make are the only prerequisites. Tools are built into bin/ on first use.
GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
PROTO_TOOLS := github.com/bufbuild/buf/cmd/buf@v1.76.0 \
	google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
	connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1 \
	github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.1
BIN := $(CURDIR)/bin
# Every build and test then shares its entries of Go's build cache, also with other checkouts.
export GOFLAGS += -trimpath

.PHONY: build lib packages cross demo test test-all test-upgrade test-wine test-android test-kubernetes test-browser test-bindings lint lint-bindings generate

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

# The SDK as a C library. It needs a C compiler. cgo's own header has Go's types, so ours replaces it.
lib:
	CGO_ENABLED=1 go build -buildmode=c-shared -ldflags=-s -o bin/libholdfast.so ./bindings/c
	rm -f bin/libholdfast.h
	cp bindings/c/holdfast.h bin/

# A wheel and a jar in dist/, each with that library.
packages: lib
	$(MAKE) -C bindings packages

# Compiles the CLI and the SDK for the platforms that the tests do not run on.
CROSS_PLATFORMS := windows/amd64 darwin/arm64 android/arm64 linux/arm freebsd/amd64
cross:
	for platform in $(CROSS_PLATFORMS); do \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./cmd/holdfast ./sdk || exit; \
	done

demo: build
	rm -rf out/demo
	bin/holdfast-sim run scenarios/demo.yaml --brief --output out/demo

# These tests run whole clusters on real sockets. Each gets a process of its own: see test/isolate.
CLUSTER_PACKAGES := ./internal/sim/command ./internal/sim/bench ./test/promises ./test/e2e ./internal/controller ./internal/router ./sdk
# This simulation has one goroutine, so the race detector would only make it ten times slower.
SIMULATION_PACKAGE := ./internal/sim/dataplane
UNIT_PACKAGES = $(filter-out $(shell go list $(CLUSTER_PACKAGES) $(SIMULATION_PACKAGE)),$(shell go list ./...))

# The unit tests and the deterministic simulations. Some tests assert real deadlines, so compilation ends first.
# go list compiles without linking: every test executable at once would take gigabytes of disk.
test:
	go list -test -export ./... > /dev/null
	@go test -short -count 1 $(UNIT_PACKAGES)
	go run ./test/isolate $(SIMULATION_PACKAGE)

# Every other test, and the unit tests in full with the race detector, which needs a C compiler.
# The promise check runs alone: it fails if it gets no CPU for half of its run, as it does on 2 cores under the race detector.
test-all: build
	go list -race -test -export ./... > /dev/null
	@go test -race -count 1 -p $$(($$(nproc) / 6 + 2)) -timeout 30m $(UNIT_PACKAGES)
	HOLDFAST_BINARY="$(BIN)/holdfast" go run ./test/isolate -race -cores-per-test 4 -skip '^TestPromises$$' $(CLUSTER_PACKAGES)
	HOLDFAST_BINARY="$(BIN)/holdfast" go test -count 1 -timeout 30m -run '^TestPromises$$' ./test/promises

# Upgrades and converts clusters of earlier releases, which it builds from the git history. SKIP is a pattern of tests to omit.
test-upgrade: build
	HOLDFAST_BINARY="$(BIN)/holdfast" test/upgrade/run '$(value SKIP)'

# Runs the Windows executable. It needs the Debian packages wine, wine64 and binutils-mingw-w64-x86-64.
test-wine:
	go test -count 1 -run '^TestWindowsExecutable$$' ./test/e2e -wine

# Runs the Android executable. It needs root, and the Debian packages qemu-user and libc6-arm64-cross.
test-android:
	CGO_ENABLED=0 GOOS=android GOARCH=arm64 go build -o bin/android/holdfast ./cmd/holdfast
	HOLDFAST_ANDROID_BINARY="$(BIN)/android/holdfast" go test -count 1 -run '^TestAndroidExecutable' ./test/e2e

# Installs the Helm chart. KUBERNETES_BIN is a directory with etcd, kube-apiserver, kubectl and helm.
test-kubernetes:
	go test -count 1 -run '^TestHelmChart' ./test/e2e -kubernetes "$(or $(KUBERNETES_BIN),$(error set KUBERNETES_BIN))"

# Drives the console in Chromium. It needs root, Node.js 20, and the Debian packages chromium, iproute2 and nftables.
test-browser: build test/browser/node_modules
	for file in test/browser/*.test.mjs; do unshare --net node --test-reporter=spec $$file || exit; done

test/browser/node_modules: test/browser/package.json
	npm install --prefix test/browser --no-package-lock --no-audit --no-fund --ignore-scripts
	touch $@

# Installs the packages outside the checkout, and runs them against real clusters.
test-bindings: build packages
	HOLDFAST_BINARY="$(BIN)/holdfast" go test -count 1 -run '^Test(Binding|StandardLibraries)' ./test/e2e -packages "$(CURDIR)/dist"

lint-bindings:
	$(MAKE) -C bindings lint

# The linters open the paths that cgo's output names. With -trimpath, the cache may hold those of another checkout.
lint: bin/golangci-lint
	go vet ./...
	GOFLAGS= bin/golangci-lint run --allow-parallel-runners ./...
	cd bench/peers && go vet ./... && $(BIN)/golangci-lint run --allow-parallel-runners ./...

bin/golangci-lint:
	GOBIN=$(BIN) go install $(GOLANGCI_LINT)

generate:
	for tool in $(PROTO_TOOLS); do GOBIN=$(BIN) go install $$tool || exit; done
	PATH="$(BIN):$$PATH" buf generate
