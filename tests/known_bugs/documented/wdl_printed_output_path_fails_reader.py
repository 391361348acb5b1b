"""A WDL call prints the path of its own File output. A later call that only takes its base name in Bash fails.

With --control, the file is no output.
"""

from scenario import IS_CONTROL, run_scenario

WORKFLOW = """version 1.1
task write {
  command <<< touch a.vcf b.vcf; echo "$PWD/a.vcf" >>>
  output { File vcf = "NAME"  String path = read_string(stdout()) }
}
task label { input { String path } command <<< basename ~{path} >>> }
workflow main { call write  call label { input: path = write.path } }
"""


def show_bug(cluster):
    from test_wdl import run_wdl  # The module `scenario` adds its directory to sys.path.

    (cluster.directory / "main.wdl").write_text(WORKFLOW.replace("NAME", "b.vcf" if IS_CONTROL else "a.vcf"))
    process = run_wdl(cluster.directory, "run", "main.wdl", "--results", "results", "--local", "1", exit_code=(0, 1))
    if process.returncode:
        return next(line for line in process.stderr.splitlines() if "names no file" in line)


run_scenario(show_bug)
