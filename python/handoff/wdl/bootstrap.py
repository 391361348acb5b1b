"""The script of every task. Its arguments are those of runner.run_task.

A plain `import WDL` takes 150 ms, because it loads the parser, asyncio and logging. A task needs only the evaluator, so
this script skips the packages' __init__.py, and defers the modules that few tasks use. See journal/wdl-front-end.md.
"""

import gc
import os
import sys
from importlib import import_module
from importlib.machinery import PathFinder
from types import ModuleType
from typing import Any

_DEFERRED_MODULES = ("base64", "hashlib", "subprocess", "tempfile")


class _DeferredModule(ModuleType):
    """Imports the real module when an attribute is first read."""

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        if sys.modules.get(self.__name__) is self:
            del sys.modules[self.__name__]
        return getattr(import_module(self.__name__), name)


def _add_bare_package(name: str, directory: str) -> ModuleType:
    sys.modules[name] = package = ModuleType(name)
    package.__path__ = [directory]
    return package


def _prepare_imports() -> None:
    _add_bare_package("handoff", os.path.dirname(os.path.dirname(__file__)))
    specification = PathFinder.find_spec("WDL")
    if specification is None or specification.origin is None:
        sys.exit(f"handoff-wdl: {sys.executable} cannot import miniwdl on this worker")
    vars(_add_bare_package("WDL", os.path.dirname(specification.origin)))["Any"] = Any
    for name in _DEFERRED_MODULES:
        sys.modules.setdefault(name, _DeferredModule(name))
    # The evaluator binds three names of this module. library.py replaces the functions that use the first two.
    sys.modules["WDL._util"] = utilities = _DeferredModule("WDL._util")
    vars(utilities).update(byte_size_units=None, chmod_R_plus=None)
    vars(utilities)["round_half_up"] = lambda number: utilities.__getattr__("round_half_up")(number)
    # Only sub() needs the POSIX mode of `regex`. The one pattern that is compiled at the import works with `re`.
    sys.modules["regex"] = import_module("re")
    import_module("WDL.Expr")
    sys.modules["regex"] = vars(sys.modules["WDL.StdLib"])["regex"] = _DeferredModule("regex")


if __name__ == "__main__":
    del sys.path[0]  # The modules beside this script must not hide those of the standard library.
    gc.disable()  # The objects of the imports live until the exit, so collections would only take time.
    _prepare_imports()
    from handoff.wdl.runner import run_task

    gc.freeze()
    gc.enable()
    exit_code = run_task(sys.argv[1], sys.argv[2:])
    sys.stderr.flush()
    os._exit(exit_code)  # The interpreter's own cleanup takes some milliseconds.
