"""A wrapper that holds a pipe from the command."""

import sys

# Like `micromamba run`, it waits for EOF on a further descriptor.
PIPE_WRAPPER = [
    sys.executable,
    "-c",
    "import os, subprocess, sys; reader, writer = os.pipe(); "
    "child = subprocess.Popen(sys.argv[1:], pass_fds=[writer]); "
    "os.close(writer); os.read(reader, 1); sys.exit(child.wait())",
]
