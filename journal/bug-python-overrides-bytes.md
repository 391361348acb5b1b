# The Python client's `overrides` refused bytes

**Found by** a tester (a model). `bytes` raised `TypeError`; U+007F and paths that are not UTF-8 gave TOML errors.

**Cause.** Values went through `json.dumps`, and TOML allows neither a raw U+007F nor invalid UTF-8.

**Fix.** The client converts them as `add_task` does. `--set` passes a value that is not UTF-8 through the parser as private-use characters.

**Cost.** The keys inside such a value must be ASCII.

**Test.** `tests/integration/test_python_overrides.py`.
