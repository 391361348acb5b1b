"""The status of a process that outlives its command has the same effect with and without a wrapper."""

import sys

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, get_exit, make_tasks
from test_capturing_wrappers import EXIT_PIPE_WRAPPER, run_tasks
from test_container_writers import HOST_PROC_CONTAINER
from test_exit_codes import AFTER_EXIT
from test_harmless_exit_codes import STARTED, WAIT_FOR_INSPECTION

WRAPPERS = {"exit-pipe": EXIT_PIPE_WRAPPER, "container": CONTAINER, "host-proc": HOST_PROC_CONTAINER}


def make_wrapped_tasks(commands, wrappers):
    return [
        task
        for suffix, wrapper in wrappers.items()
        for task in make_tasks({f"{name}-{suffix}": command for name, command in commands.items()}, wrapper=wrapper)
    ]


def make_stage_wait_command(name_pattern):
    """Returns a command that waits until the program names of the children of `$!` match `name_pattern`."""
    list_stages = "for id in $(< /proc/$!/task/$!/children); do cat /proc/$id/comm; done"
    return f"until [[ $({list_stages}) == {name_pattern} ]]; do sleep 0.02; done"


def test_terminated_writer_fails_the_task(start_cluster, results):
    writer = f"echo a; touch started; {AFTER_EXIT}"
    commands = {
        "signal": f"({writer}; kill -TERM $BASHPID) > out/x & {STARTED}",
        "handler": f"(trap 'exit 143' TERM; {writer}; kill -TERM $BASHPID) > out/x & {STARTED}",
    }
    tasks = make_wrapped_tasks(commands, WRAPPERS)
    own_kill = f"(echo a; touch started; exec sleep 600) > out/x & {STARTED}; kill $!"
    healthy_tasks = make_wrapped_tasks({"own-kill": own_kill}, WRAPPERS)
    cluster = run_tasks(start_cluster, results, tasks + healthy_tasks, exit_code=1)
    assert read_tree(results) == {f"{task['name']}/x": "a\n" for task in healthy_tasks}
    for task in tasks:
        assert "killed by signal 15" in get_exit(cluster, task["name"])["message"], task["name"]


def test_failed_grep_check_of_an_output_fails_the_task(start_cluster, results):
    writer = f"{AFTER_EXIT}; head -n 3 > out/x; grep -qx 10 out/x"
    commands = {"substitution": f"seq 10 > >({writer})", "subshell": f"seq 10 > rows; ({writer}) < rows &"}
    tasks = make_tasks(commands) + make_wrapped_tasks(commands, WRAPPERS)
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    for task in tasks:
        assert "exited with code 1" in get_exit(cluster, task["name"])["message"], task["name"]


def test_program_that_starts_after_the_exit_does_not_pass_for_grep(start_cluster, tmp_path, results):
    (tmp_path / "report.sh").write_text(f"{WAIT_FOR_INSPECTION}; exit 1\n")

    def make_command(pipeline, stage_pattern):
        # At the command's exit, the subshell runs only `pipeline`, whose input stays open until after that.
        subshell = f"{pipeline} > rows; sh {tmp_path}/report.sh; echo b >> out/x"
        wait_for_stages = make_stage_wait_command(stage_pattern)
        return f"echo a > out/x; exec 3> >({subshell}); echo b >&3; {wait_for_stages}; ({AFTER_EXIT}) &"

    tasks = make_tasks({"grep": make_command("grep b", "grep"), "sed": make_command("grep b | sed s/^/c/", "grep?sed")})
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    for task in tasks:
        assert "exited with code 1" in get_exit(cluster, task["name"])["message"], task["name"]


def test_sigpipe_of_a_substitution_that_writes_an_output_fails_the_task(start_cluster, results):
    command = f"exec 3> out/x; head -n 1 <(echo a; {AFTER_EXIT}; seq 1000000; echo b >&3) >&3"
    tasks = make_wrapped_tasks({"t": command}, WRAPPERS)
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    for task in tasks:
        assert "killed by signal 13" in get_exit(cluster, task["name"])["message"], task["name"]


def test_pipeline_after_grep_is_harmless_only_with_sed_under_a_reaper(start_cluster, tmp_path, results):
    (tmp_path / "report.sh").write_text("cat > /dev/null; exit 1\n")

    def make_command(pattern, program_name, arguments):
        # The command ends once both stages have started, and they end after the next second.
        wait_for_stages = make_stage_wait_command(f"grep?{program_name}")
        log_filter = f"grep {pattern} | {program_name} {arguments} >&2"
        return f"echo a > out/x; exec 3> >({log_filter}); echo b >&3; {wait_for_stages}; ({AFTER_EXIT}) &"

    commands = {
        "sed": make_command("ERROR", "sed", "s/^/tool:/"),
        "report": make_command("b", "sh", tmp_path / "report.sh"),
    }
    tasks = make_tasks(commands) + make_wrapped_tasks(
        commands, {"exit-pipe": EXIT_PIPE_WRAPPER, "container": CONTAINER}
    )
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    assert read_tree(results) == {f"sed{suffix}/x": "a\n" for suffix in ("-exit-pipe", "-container")}
    assert "exited with code 1" in get_exit(cluster, "report-container")["message"]


def test_other_errors_around_grep_fail_the_task(start_cluster, results):
    commands = {
        "skipped-rest": f"echo b > >({AFTER_EXIT}; grep ERROR > out/x; echo a >> out/x)",
        "code-2": f"echo b > >({AFTER_EXIT}; grep -f absent > out/x)",
    }
    tasks = make_tasks(commands) + make_wrapped_tasks(commands, WRAPPERS)
    # At the command's exit, this filter runs only grep, whose input stays open until after that.
    filter_text = "grep a > matches; sh -c 'cat matches >> out/x; exit 1'"
    wait_for_grep = "until [ -e matches ]; do sleep 0.02; done"
    command = f": > out/x; exec 3> >({filter_text}); echo a >&3; {wait_for_grep}; ({AFTER_EXIT}) &"
    tasks += make_tasks({"program-after-grep": command})
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    for task in tasks:
        assert "may be incomplete" in get_exit(cluster, task["name"])["message"], task["name"]


def test_filter_that_fails_at_once_does_not_pass_for_grep(start_cluster, tmp_path, results):
    # Ends as soon as the reaper waits for orphans, or like AFTER_EXIT if the kernel does not show that.
    (tmp_path / "filter.sh").write_text("""touch started
until [[ $(cat /proc/$1/wchan) == *sigtimedwait* || -s .handoff/background ]]; do sleep 0.02; done
exit 1
""")
    prefix = "echo a | grep a > out/x; exec 3>"
    commands = {
        "program": f"{prefix} >(bash {tmp_path}/filter.sh $PPID); {STARTED}",
        "subshell": f"{prefix} >(bash {tmp_path}/filter.sh $PPID; echo b >> out/x); {STARTED}",
    }
    tasks = make_wrapped_tasks(commands, {"exit-pipe": EXIT_PIPE_WRAPPER, "container": CONTAINER})
    cluster = run_tasks(start_cluster, results, tasks, exit_code=1)
    for task in tasks:
        assert "exited with code 1" in get_exit(cluster, task["name"])["message"], task["name"]


def test_reaper_makes_a_constant_number_of_reads_per_failed_orphan(start_cluster, tmp_path, results):
    orphan_count = 100
    record_read_count = f"sed -n 's/^syscr: //p' /proc/$PPID/io >> {tmp_path}/read_counts"
    # The reaper is stopped until all orphans are zombies, so its work does not depend on when each one exits.
    command = f"""
        echo a > out/x; mkfifo lines; exec 3<> lines; ids=
        for index in $(seq {orphan_count}); do (read <&3; exit 1) & ids+=" $!"; done
        (
            {AFTER_EXIT}; kill -STOP $PPID
            for id in $ids; do echo >&3; done
            for id in $ids; do until [[ $(< /proc/$id/stat) == *') Z '* ]]; do sleep 0.02; done; done
            {record_read_count}; kill -CONT $PPID
            for id in $ids; do while [ -e /proc/$id ]; do sleep 0.02; done; done
            {record_read_count}
        ) &"""
    run_tasks(start_cluster, results, make_tasks({"t": command}, wrapper=EXIT_PIPE_WRAPPER), exit_code=1)
    first_count, last_count = map(int, (tmp_path / "read_counts").read_text().split())
    assert last_count - first_count < 30 * orphan_count


@pytest.mark.parametrize("background", ["wait", "kill"])
def test_wrapper_gets_the_resource_usage_of_a_command_that_leaves_a_process(start_cluster, results, background):
    measuring_program = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=open('out/x', 'w'))"
    )
    size_kib = 200_000
    helper = AFTER_EXIT if background == "wait" else "sleep 600"
    command = f"{sys.executable} -c 'bytearray([1]) * {size_kib * 1024}'; ({helper}) &"
    wrapper = [sys.executable, "-c", measuring_program, *EXIT_PIPE_WRAPPER]
    run_tasks(start_cluster, results, make_tasks({"t": command}, wrapper=wrapper, background=background), exit_code=0)
    assert int(read_tree(results)["t/x"]) >= size_kib
