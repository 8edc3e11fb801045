# The browser's side. Only these targets need Node.js; the binary embeds what "make web" built.
.PHONY: web test-web test-browser lint-web bundle-tests test-random bench-editor chromium firefox

web: web/node_modules/.package-lock.json
	cd web && npm run -s build

test-web:
	$(MAKE) test ONLY='^web/test/|^lint-web'

test-browser:
	$(MAKE) test ONLY=^web/browser/

lint-web: web/node_modules/.package-lock.json
	cd web && npm run -s lint

bundle-tests: web/node_modules/.package-lock.json
	cd web && npm run -s bundle-tests

test-random: build firefox bundle-tests
	cd web && node --enable-source-maps --test --test-reporter=spec .built/browser/random.test.js

bench-editor: build chromium web/node_modules/.package-lock.json
	cd web && npm run -s bench

web/node_modules/.package-lock.json: web/package-lock.json
	cd web && npm ci --ignore-scripts --no-audit --no-fund

# Installs Debian's Chromium, unless there is one on the PATH or in $CHROMIUM, and the programs that read what it prints.
chromium:
	@test -n "$$CHROMIUM" || command -v chromium >/dev/null || \
		{ apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq chromium fonts-noto-color-emoji >/dev/null; }
	@command -v pdftotext >/dev/null || \
		{ apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq poppler-utils >/dev/null; }

# The same for Firefox, after Chromium because only one apt-get can run at a time.
firefox: chromium
	@test -n "$$FIREFOX" || command -v firefox-esr >/dev/null || \
		{ apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq firefox-esr >/dev/null; }
