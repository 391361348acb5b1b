"""A WDL task declares `File bai = bam + ".bai"` and links its index there. That fails if the client has such a file.

The client's file is staged at that path. With --control, the client has none.
"""

from scenario import IS_CONTROL, run_scenario

WORKFLOW = """version 1.1
task main {
  input { File bam = "S1.bam"  File index = "other.bai" }
  File bai = bam + ".bai"
  command <<< ln -s ~{index} ~{bai} >>>
}
"""


def show_bug(cluster):
    from test_wdl import run_wdl  # The module `scenario` adds its directory to sys.path.

    (cluster.directory / "main.wdl").write_text(WORKFLOW)
    for name in ["S1.bam", "other.bai", *([] if IS_CONTROL else ["S1.bam.bai"])]:
        (cluster.directory / name).touch()
    process = run_wdl(cluster.directory, "run", "main.wdl", "--results", "results", "--local", "1", exit_code=(0, 1))
    if process.returncode:
        return next(line for line in process.stderr.splitlines() if "File exists" in line)


run_scenario(show_bug)
