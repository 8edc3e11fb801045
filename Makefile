.PHONY: build test lint

build:
	go build -o quillmesh ./cmd/quillmesh

test: lint
	go test -race ./...

lint:
	test -z "$$(gofmt -l cmd internal)"
	go vet ./...
	go tool staticcheck ./...
