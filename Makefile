# Go and make are the only prerequisites. Tools are built into bin/ on first use.
GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.16.0
PROTO_TOOLS := github.com/bufbuild/buf/cmd/buf@v1.76.0 \
	google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12 \
	connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1 \
	github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.1
BIN := $(CURDIR)/bin

.PHONY: build cross demo test test-wine lint generate

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

# Compiles the CLI and the SDK for the platforms that the tests do not run on.
CROSS_PLATFORMS := windows/amd64 darwin/arm64 android/arm64 linux/arm
cross:
	for platform in $(CROSS_PLATFORMS); do \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} go build ./cmd/holdfast ./sdk || exit; \
	done

demo: build
	rm -rf out/demo
	bin/holdfast-sim run scenarios/demo.yaml --brief --output out/demo

# Fault tests assert real deadlines, so compilation ends first and only two packages run at once.
# go list compiles without linking: every test executable at once would take gigabytes of disk.
# The promise check runs alone: it fails if it gets no CPU for half of its run, as it does on 2 cores under the race detector.
# The packages whose tests run clusters in their own process get a process for each test: see test/isolate.
# The data plane's simulation has one goroutine, and runs ten times as many seeds without the race detector.
CLUSTER_PACKAGES := ./internal/controller ./internal/router ./sdk
test:
	go list -race -test -export ./... > /dev/null
	go test -race -count 1 -p 2 -timeout 30m $$(go list ./... | grep -v -e /test/promises -e /sim/dataplane $(CLUSTER_PACKAGES:.%=-e '%$$'))
	go build -o bin/ ./test/isolate
	go test -race -count 1 -p 1 -timeout 30m -exec '"$(BIN)/isolate"' $(CLUSTER_PACKAGES)
	go test -count 1 ./internal/sim/dataplane
	go test -race -count 1 -timeout 30m -skip '^TestPromises$$' ./test/promises
	go test -count 1 -timeout 30m -run '^TestPromises$$' ./test/promises

# Runs the Windows executable. It needs the Debian packages wine, wine64 and binutils-mingw-w64-x86-64.
test-wine:
	go test -count 1 -run '^TestWindowsExecutable$$' ./test/e2e -wine

lint: bin/golangci-lint
	go vet ./...
	bin/golangci-lint run --allow-parallel-runners ./...
	cd bench/peers && go vet ./... && $(BIN)/golangci-lint run --allow-parallel-runners ./...

bin/golangci-lint:
	GOBIN=$(BIN) go install $(GOLANGCI_LINT)

generate:
	for tool in $(PROTO_TOOLS); do GOBIN=$(BIN) go install $$tool || exit; done
	PATH="$(BIN):$$PATH" buf generate
