"""Fills a file system that other processes use."""

import errno
import os
import shutil
from pathlib import Path


def fill_file_system(directory: Path, free_bytes: int = 0) -> Path:
    """Grows a new file in `directory` until at most `free_bytes` are available, and returns its path."""
    path = directory / "filler"
    with path.open("wb") as filler:
        while (excess_bytes := shutil.disk_usage(directory).free - free_bytes) > 0:
            try:
                os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, excess_bytes)
            except OSError as error:
                # ENOSPC means that another process, or writeback to a loop device, took space after the measurement.
                if error.errno != errno.ENOSPC:
                    raise
    return path
