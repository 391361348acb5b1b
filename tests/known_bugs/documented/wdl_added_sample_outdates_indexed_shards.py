"""In a WDL scatter over `range(length(align.out))`, an added sample recomputes each call that takes only `names[i]`.

Such a call waits for all shards of `align`. With --control, the scatter is over `range(length(names))`.
"""

from scenario import IS_CONTROL, run_scenario

WORKFLOW = """version 1.1
task step { input { String name  String log } command <<< echo ~{name} >> ~{log} >>> output { Int out = 1 } }
workflow main {
  input { Array[String] names  String log }
  scatter (name in names) { call step as align { input: name, log = "/dev/null" } }
  scatter (i in range(length(ARRAY))) { call step { input: name = names[i], log } }
}
"""


def show_bug(cluster):
    from test_wdl import run_workflow  # The module `scenario` adds its directory to sys.path.

    text, log = WORKFLOW.replace("ARRAY", "names" if IS_CONTROL else "align.out"), cluster.directory / "calls"
    for names in (["A"], ["A", "B"]):
        run_workflow(cluster.directory, text, {"main.names": names, "main.log": str(log)}, "--resume")
    if log.read_text().split().count("A") > 1:
        return "adding sample B has repeated the call for sample A"


run_scenario(show_bug)
