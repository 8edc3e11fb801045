.PHONY: build test lint

build:
	go build -o quillmesh ./cmd/quillmesh

test: lint
	go test -race ./...

lint:
	test -z "$$(gofmt -l client cmd internal)"
	go vet ./...
	go tool staticcheck ./...
