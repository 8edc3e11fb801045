.PHONY: word release test-alerts test-package generate permissions performance build test test-race test-random test-clustered lint soak attacks sim liveness mutants model

build:
	go build -o quillmesh ./cmd/quillmesh

# These packages' tests start clusters, or links with heartbeats, and would starve each other if run together.
CLUSTERED = $(shell go list ./cmd/... ./internal/front/api ./internal/check/bench ./internal/check/attack ./internal/node/deploy ./internal/dev ./internal/front/mcp ./internal/front/gateway ./internal/node ./internal/node/peer ./internal/check/verify ./internal/check/verify/calls ./internal/check/verify/reviews)

# First the tests that only compute, side by side. Then those that wait for real processes.
test: lint
	$(MAKE) -j3 --output-sync test-web test-race test-random test-alerts test-package
	$(MAKE) -j2 --output-sync test-browser test-clustered

test-race:
	go test -race $(filter-out $(CLUSTERED) %/docx %/structure,$(shell go list ./...))
	go test -tags faults -run Faults ./internal/node/store

# These loads and random faults are too slow under the race detector, which runs fewer of them.
test-random:
	go test ./internal/core/structure ./internal/front/docx # one goroutine each, so the detector has nothing to find
	go test ./internal/core/pool ./internal/check/sim ./internal/check/model
	go test ./internal/core/text -run "Model|Forgery" -seeds 160

test-clustered: internal/front/mcp/testdata/node_modules/.package-lock.json internal/front/gateway/testdata/node_modules/.package-lock.json
	go test -race -p 1 -parallel 12 $(CLUSTERED) # more clusters at once can use up 20,000 file descriptors

lint:
	test -z "$$(gofmt -l client cmd internal web/*.go)"
	go vet ./...
	go tool staticcheck ./...

# The npm MCP client and the providers' SDKs, for the tests in internal/front.
internal/front/%/testdata/node_modules/.package-lock.json: internal/front/%/testdata/package-lock.json
	cd $(<D) && npm ci --ignore-scripts --no-audit --no-fund

include web/web.mk

# Static binaries, the TypeScript client's package and their checksums, in out/VERSION. For a release, give VERSION=0.2.0.
VERSION ?= 0.0.0-g$(shell git rev-parse --short HEAD)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
release: web/node_modules/.package-lock.json
	deploy/release.sh $(VERSION) out/$(VERSION) $(PLATFORMS)

test-package: web/node_modules/.package-lock.json
	mkdir -p .bin && node web/package-client.mjs 0.0.0 .bin

PROMTOOL ?= $(or $(shell command -v promtool),.bin/promtool)
test-alerts: $(PROMTOOL)
	$(PROMTOOL) test rules deploy/alerts_test.yml

# Unpacks promtool from Debian's package. Installing that would start a server.
.bin/promtool:
	mkdir -p .bin/prometheus && apt-get update -qq
	cd .bin/prometheus && { apt-get download -qq promtool 2>/dev/null || apt-get download -qq prometheus; } && dpkg -x *.deb .
	mv .bin/prometheus/usr/bin/promtool $@ && rm -r .bin/prometheus

# Word files, judged by pandoc, python-docx and LibreOffice, which it installs if they are missing. FILES=folder adds your own. About three minutes.
WORD_TOOLS = pandoc python3-docx libreoffice-writer-nogui
word:
	(command -v pandoc && command -v soffice && /usr/bin/python3 -c 'import docx') >/dev/null || (apt-get update && apt-get install -y --no-install-recommends $(WORD_TOOLS))
	go test ./internal/front/docx -timeout 30m -parallel 6 -tools -storms 10 -folder "$(abspath $(FILES))"
	go test ./internal/core/structure -seeds 500

# An hour of faults at Peak, judged every six minutes. Pass more flags as SOAK="--seed 7 --nodes 3 --docs 40".
soak:
	go build -tags faults -o .bin/quillmesh-soak ./cmd/quillmesh
	.bin/quillmesh-soak verify --rounds 10 --duration 6m $(SOAK)

# Promise 11: each attack for 20 s on real processes, at two budgets. About a quarter of an hour, on a quiet machine. Pass more flags as ATTACKS="--duration 1m refill".
attacks:
	go build -o .bin/quillmesh-attacks ./cmd/quillmesh
	.bin/quillmesh-attacks attack --memory 512MB $(ATTACKS)
	.bin/quillmesh-attacks attack --memory 1GB $(ATTACKS)

# The simulator's full count: about three hours of CPU. Pass more flags as SIM="-first 100001".
sim:
	go test ./internal/check/sim -run 'Seeds|Erasing|Reviews|Holds|Calls|Clocks|NodeGroups' -v -timeout 0 -seeds 100000 -groups 500 $(SIM)

# The time limits of promise 6, in the simulator. A rare seed may fail: see journal/one-view-change-rule.md.
liveness:
	go test ./internal/check/sim -run 'StayFresh|CostsNoAvailability' -timeout 0 -failures 1000 -seeds 100000 $(SIM)

# Takes out one safety rule at a time, and prints what notices.
mutants:
	go test ./internal/check/sim -run Mutants -timeout 0 -v -mutants 2000

# The protocol's model: every state within wide bounds, ten million random walks, and a counterexample for each weakened rule.
model:
	go test ./internal/check/model -v -timeout 0 -long -walks 10000000

# Takes the figures of docs/performance.md afresh. BASELINE is a commit, or a folder with its source.
BASELINE ?= 834a5a7
RUNS ?= 3
performance:
	perf/build.sh $(BASELINE)
	perf/run.sh $(RUNS)

# The Go code for the .proto files is committed, so only whoever changes one needs protoc (Debian's protobuf-compiler).
generate:
	protoc --plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" --go_out=. --go_opt=paths=source_relative $$(git ls-files -co --exclude-standard '*.proto')

# The table of every route against every role, scope and wall.
permissions:
	go test ./internal/front/api -run EveryRouteAgainst -permissions $(CURDIR)/docs/permissions.md
