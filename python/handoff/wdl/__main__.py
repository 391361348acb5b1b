"""The entry point of `handoff-wdl` and of `python3 -m handoff.wdl`."""

import importlib.util
import sys


def main() -> int:
    if importlib.util.find_spec("WDL") is None:
        print(f"handoff-wdl: {sys.executable} cannot import miniwdl; install it from conda-forge", file=sys.stderr)
        return 2
    from handoff.wdl.command_line import run_command_line

    return run_command_line()


if __name__ == "__main__":
    sys.exit(main())
