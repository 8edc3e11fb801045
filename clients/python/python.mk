# The Python client. Only these targets need micromamba, which installs Python and the tools in .bin/python.
.PHONY: python-tools wheel lint-python

PYTHON_BIN = .bin/python/bin
PYTHON_SOURCE = clients/python/src clients/python/tests examples/playbook
PYTHON_CONFIG = clients/python/pyproject.toml

python-tools: .bin/python/installed
.bin/python/installed: clients/python/environment.yml
	@command -v micromamba >/dev/null || \
		{ echo 'The Python client is built and tested with tools from conda-forge. Put micromamba on the PATH, and make will install them.' >&2; exit 1; }
	rm -rf $(@D)
	micromamba create --yes --quiet --prefix "$(CURDIR)/$(@D)" --override-channels --channel conda-forge --file $<
	touch $@

WHEEL_DIR ?= out
wheel: python-tools
	$(PYTHON_BIN)/python -m pip wheel --quiet --no-index --no-deps --no-build-isolation --wheel-dir "$(WHEEL_DIR)" ./clients/python

lint-python: python-tools
	$(PYTHON_BIN)/ruff check --no-cache --config $(PYTHON_CONFIG) $(PYTHON_SOURCE)
	$(PYTHON_BIN)/ruff format --no-cache --config $(PYTHON_CONFIG) --diff $(PYTHON_SOURCE)
	$(PYTHON_BIN)/python -m mypy --cache-dir .bin/mypy --config-file $(PYTHON_CONFIG) $(PYTHON_SOURCE)
