GO ?= go
TEST_FLAGS ?=

.PHONY: build demo test lint generate release clean

build:
	CGO_ENABLED=0 $(GO) build -trimpath -o bin/ ./cmd/holdfast ./cmd/holdfast-lab

demo: build
	bin/holdfast-lab demo

# For example: make test TEST_FLAGS='-race -run Range'
test:
	$(GO) test -timeout 10m $(TEST_FLAGS) ./...

lint:
	$(GO) vet ./...
	$(GO) tool -modfile=tools/lint/go.mod golangci-lint run

# Needs buf and protoc-gen-go on PATH. The generated files are committed.
generate:
	buf generate

# Archives for Linux, Windows and macOS in dist/release. The version is the Git tag, or else the commit.
release:
	GO=$(GO) sh deploy/release.sh

clean:
	rm -rf bin dist
