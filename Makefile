.PHONY: build test lint

build:
	go build -o quillmesh ./cmd/quillmesh

test: lint test-web
	go test -race ./...

lint:
	test -z "$$(gofmt -l client cmd internal web/*.go)"
	go vet ./...
	go tool staticcheck ./...

include web/web.mk
