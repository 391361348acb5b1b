"""A relative symbolic link in out/ has the target that the task sees, also if that is outside the sandbox."""

import pytest
from harness import read_tree
from test_constant_directory import LARGE_SOURCE, start_worker
from test_inputs import LAUNCHERS, make_task


@pytest.mark.parametrize("mode", ["default", "user"])
def test_link_from_the_constant_directory_reaches_an_outside_file(start_cluster, tmp_path, results, mode):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, launcher=LAUNCHERS[mode])
    (source := tmp_path / "reference").write_text("text\n")
    commands = {"file": f"ln -sr {source} out/x", "directory": f"mkdir out/x; ln -sr {source} out/x/f"}
    # A large input gives the task an overlay.
    tasks = [
        make_task(f"{name}-{len(inputs)}", command, inputs, constant_directory=True)
        for name, command in commands.items()
        for inputs in ([], ["large/x"])
    ]
    cluster.run("run", cluster.write_job([LARGE_SOURCE, *tasks]), "--results", results)
    paths = ["file-0/x", "file-1/x", "directory-0/x/f", "directory-1/x/f"]
    assert read_tree(results) == dict.fromkeys(paths, "text\n")
