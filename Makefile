.PHONY: build test test-long queue lint test-perf test-alerts test-package promtool nginx prometheus seaweedfs word release generate generated permissions performance compare costs soak disks attacks sim liveness mutants model

build:
	go build -o . ./cmd/...

# By default the race detector maps the shadow of each large allocation anew, and every page of it then interrupts all the process's cores.
# On a virtual machine that stalls a test for seconds: see journal/decisions/race-detector.md.
export GORACE ?= clear_shadow_mmap_threshold=67108864

# test-long runs the tests that take minutes or gigabytes, and those of open bugs. "make test test-long" runs both from one queue.
# ONLY and RUN choose folders and tests, by regular expressions. RECORD=1 keeps the tests' durations, by which the queue is ordered.
test test-long: queue
	@:
queue:
	@go run ./internal/check/runner $(addprefix -,$(filter test test-long,$(MAKECMDGOALS))) -only '$(value ONLY)' -run '$(value RUN)' $(if $(RECORD),-record)

lint:
	unformatted=$$(gofmt -l client cmd internal web/*.go) && echo "$$unformatted" && test -z "$$unformatted"
	go vet -tags long ./...
	go tool staticcheck -tags long ./...

# perf is a module of its own.
test-perf:
	go test -C perf ./...

# The npm MCP client and the providers' SDKs, for the tests in internal/front.
%/testdata/node_modules/.package-lock.json: %/testdata/package-lock.json
	cd $(<D) && npm ci --ignore-scripts --no-audit --no-fund

include web/web.mk clients/python/python.mk

# Static binaries, the clients' packages and their checksums, in out/VERSION.
VERSION ?= 0.5.0
PLATFORMS ?= linux/amd64 linux/arm64 darwin/arm64
release: web/node_modules/.package-lock.json python-tools
	deploy/release.sh $(VERSION) out/$(VERSION) $(PLATFORMS)

test-package: web/node_modules/.package-lock.json
	mkdir -p .bin && node web/package-client.mjs 0.0.0 .bin

PROMTOOL ?= $(or $(shell command -v promtool),.bin/promtool)
promtool: $(PROMTOOL)
test-alerts: promtool
	$(PROMTOOL) test rules deploy/alerts_test.yml

# Other people's programs, for the tests, which ask for them through labtest.Tool. Each rule's last step makes its target.
# These are unpacked from Debian's packages, since installing those would start servers. Debian 12 has promtool in prometheus.
nginx: $(or $(shell command -v nginx),.bin/nginx)
prometheus: $(or $(shell command -v prometheus),.bin/prometheus)
.bin/nginx .bin/prometheus .bin/promtool:
	@command -v apt-get >/dev/null || { echo 'Put $(@F) on the PATH: make installs it only on Debian and its kin.' >&2; exit 1; }
	rm -rf $@.deb && mkdir -p $@.deb
	cd $@.deb && fetch() { apt-get download -qq $(@F) 2>/dev/null || apt-get download -qq $(subst promtool,prometheus,$(@F)); } && \
		{ fetch || { apt-get update -qq && fetch; }; } && dpkg -x *.deb .
	mv $@.deb/usr/*bin/$(@F) $@ && rm -r $@.deb

# A real S3 server, for the tests of backups, which ask for it themselves. It comes from conda-forge, unless weed is on the PATH.
seaweedfs: .bin/weed
.bin/weed:
	rm -rf .bin/seaweedfs && mkdir -p .bin
	micromamba create -q -y -p $(abspath .bin/seaweedfs) -c conda-forge --override-channels seaweedfs=4.18
	ln -sf seaweedfs/bin/weed $@

# Word files, judged by pandoc, python-docx and LibreOffice, which it installs if they are missing. FILES=folder adds your own. Over half an hour.
WORD_TOOLS = pandoc python3-docx libreoffice-writer-nogui python3-uno
word:
	(command -v pandoc && command -v soffice && /usr/bin/python3 -c 'import docx, uno') >/dev/null || (apt-get update && apt-get install -y --no-install-recommends $(WORD_TOOLS))
	go test ./internal/formats/docx -timeout 0 -parallel 6 -tools -storms 10 -turn-seeds 20 -folder "$(abspath $(FILES))"
	go test ./internal/front/api -timeout 30m -run GiveBackTheWholeDocument -histories 20 -files "$(abspath $(FILES))"

# An hour of faults at Peak, judged every six minutes. Pass more flags as SOAK="--seed 7 --nodes 3 --docs 40".
soak:
	go build -tags faults -o .bin/soak/ ./cmd/...
	.bin/soak/quillmesh-lab verify --rounds 10 --duration 6m $(SOAK)

# The faults of disks and backups that soak leaves out: a disk from a timeline that was given up, and an old disk beside an empty one;
# bytes that flip at two sites; and a backup that is taken while shards move, then restored and judged. About ten minutes.
disks:
	go test ./internal/check/sim -run OldDisks -seeds 5000
	go build -o .bin/disks/ ./cmd/...
	.bin/disks/quillmesh-lab verify --faults rot,kill,isolate --docs 12 --duration 2m
	go run ./internal/check/blackbox -binary .bin/disks/quillmesh -nodes 2 -faults drain,kill,corrupt -duration 90s

# The tests that first showed a breach of promise 11, each with its own budget and limits.
BREACHES = WithinTheBudget|ToTheMemoryBudget|TheirCredentialsBound|ItsCredentialsBound|AreContained|ASlowImport|ASlowExport|LeavesRoomOnTheDisks|CannotFillAShard|TakesEveryConnection|NamedEdits|ReadersSearch

# Promise 11: each attack for 20 s on real processes, at two budgets. About 45 minutes, on a quiet machine. Pass more flags as ATTACKS="--duration 1m refill".
attacks:
	go build -o .bin/attacks/ ./cmd/...
	.bin/attacks/quillmesh-lab attack --memory 512MB $(ATTACKS)
	.bin/attacks/quillmesh-lab attack --memory 1GB $(ATTACKS)
	go test -tags long -count 1 -timeout 40m -p 1 -parallel 1 -run '$(BREACHES)' ./internal/check/attack ./internal/check/spending ./internal/front/api ./internal/node

# The simulator's full count: about three hours of CPU. Pass more flags as SIM="-first 100001".
sim:
	go test ./internal/check/sim -run 'Seeds|Rivals|Seals|Erasing|Reviews|Holds|Calls|Clocks|NodeGroups|OldDisks' -v -timeout 0 -seeds 100000 -groups 500 $(SIM)

# The time limits of promise 6, in the simulator. A rare seed may fail: see journal/decisions/one-view-change-rule.md.
liveness:
	go test ./internal/check/sim -run 'StayFresh|CostsNoAvailability' -timeout 0 -failures 1000 -seeds 100000 $(SIM)

# Takes out one safety rule at a time, and prints what notices. RECORD=1 keeps that, to try it first the next time. ONLY chooses among the simulator's mutants.
mutants:
	go test ./internal/check/sim -run 'Mutants/$(value ONLY)' -timeout 0 -v -mutants 2000 $(if $(RECORD),-record)
	go test ./internal/core/sheet -run Mutants -timeout 0 -v -mutants
	go test ./internal/node/seal -run Mutants -v -mutants

# The protocol's model: every state within wide bounds, ten million random walks, and a counterexample for each weakened rule.
model:
	go test ./internal/check/model -v -timeout 0 -long -walks 10000000
	go test -tags long ./internal/check/model/takeovers -v -timeout 0
	go test ./internal/check/model/forks -v -timeout 0 -steps 9
	go test ./internal/check/model/footprints -v -timeout 0 -seeds 100000 -length 1 -entries 3
	go test ./internal/check/model/precedence -v -timeout 0 -authors 3
	go test ./internal/check/model/precedence -v -timeout 0 -replacements 3

# Takes the figures of docs/performance.md afresh. BASELINE and PREVIOUS are each a commit, or a folder with its source.
BASELINE ?= a0fbfdc
PREVIOUS ?= 624dc21e
RUNS ?= 3
performance:
	perf/build.sh $(BASELINE) $(PREVIOUS)
	perf/run.sh $(RUNS)

# Plays Peak, and Hot at 8,000 edits/s, on the commit BASE and on the working tree in turn. About ten minutes, on eight quiet cores or more.
# Pass more flags as COMPARE="-only hot -duration 10s".
compare:
	perf/compare.sh '$(BASE)' -runs $(RUNS) $(COMPARE)

# Records anew what each edit allocates and does, after a change that is meant to move those counts.
costs:
	go test ./internal/check/cost -count 1 -record

# The Go code for the .proto files is committed, so only whoever changes one needs protoc (Debian's protobuf-compiler).
generate:
	protoc --plugin=protoc-gen-go="$$(go tool -n protoc-gen-go)" --go_out=. --go_opt=paths=source_relative $$(git ls-files -co --exclude-standard '*.proto')

# Writes every committed file that is derived from others, but for the .proto files' code. Run it once after merging, and not in each branch.
generated:
	QUILLMESH_GENERATE=1 go test -count 1 ./internal/check/known ./internal/front/api -run ^TestGenerated
	$(MAKE) permissions web

# The table of every route against every role, scope and wall.
permissions:
	go test ./internal/front/api -count 1 -run EveryRouteAgainst -permissions $(CURDIR)/docs/permissions.md
