"""An operator replaces the secret or the addresses in the access file of a running cluster."""

import time

from group_harness import Group
from harness import make_wait_command, wait_until


def replace_access_file(cluster, addresses, keeps_secret):
    options = [f"--scheduler={address}" for address in addresses]
    options += ["--secret-from", cluster.access_file] if keeps_secret else []
    cluster.run("access", "create", *options, "--output", cluster.directory / "new-access")
    (cluster.directory / "new-access").rename(cluster.access_file)


def restart_with_new_secret(cluster):
    cluster.kill_scheduler()
    replace_access_file(cluster, [cluster.address], keeps_secret=False)
    cluster.start_scheduler()
    cluster.wait_for_workers(cluster.workers)


def test_attached_runs_follow_a_new_address_after_a_new_secret(start_cluster):
    cluster = start_cluster(worker_count=1, cpus=9)
    gates = [cluster.directory / name for name in ("first", "second")]
    job = "[files]\ninput = 'input'\n" + "".join(
        f"[tasks.{name}]\ninputs = ['files/input']\noutputs = ['o']\nresults = ['o']\n"
        f'command = "{wait_command}; touch out/o"\n'
        for name, wait_command in [("start", "true"), *((gate.name, make_wait_command(gate)) for gate in gates)]
    )
    (cluster.directory / "input").write_text("text")
    job_path = cluster.write_job(job)
    directories = [cluster.directory / f"results-{index}" for index in range(3)]
    clients = [cluster.spawn(path.name, "run", job_path, "--results", path) for path in directories]
    wait_until(lambda: all((path / "start/o").exists() for path in directories), "each run has connected")
    restart_with_new_secret(cluster)
    gates[0].touch()
    wait_until(lambda: all((path / "first/o").exists() for path in directories), "each run has the new secret")

    cluster.kill_scheduler()
    replace_access_file(cluster, [cluster.reserve_address()], keeps_secret=True)
    cluster.start_scheduler()
    gates[1].touch()
    assert [cluster.wait_for_command(client) for client in clients] == [0] * len(clients)
    assert all((path / "second/o").exists() for path in directories)


def test_supervisor_reports_an_exit_after_a_new_secret(start_cluster):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "600s"])
    restart_with_new_secret(cluster)
    cluster.workers["worker-0"].kill()
    cluster.wait_for_workers(["worker-0"], "lost")


def test_access_create_refuses_to_move_a_member(group):
    cluster = group.cluster
    first, _, third = group.addresses
    text = cluster.access_file.read_text()
    options = [f"--scheduler={address}" for address in (first, third, cluster.reserve_address())]
    options += ["--secret-from", cluster.access_file, "--output", cluster.access_file]
    assert f"{third} is member 3" in cluster.run("access", "create", *options, exit_code=1).stderr
    assert cluster.access_file.read_text() == text


def test_access_create_corrects_the_index_of_a_replacement(stopped_cluster):
    cluster = stopped_cluster
    first, second, third = Group(cluster).addresses
    replacement = cluster.reserve_address()
    replace_access_file(cluster, [first, second, replacement], keeps_secret=True)
    replace_access_file(cluster, [first, replacement, third], keeps_secret=True)
    assert f'"{first}", "{replacement}", "{third}"' in cluster.access_file.read_text()


def test_access_create_restores_the_index_of_a_running_member(group):
    cluster = group.cluster
    first, second, third = group.addresses
    replacement = cluster.reserve_address()
    path = cluster.directory / "edited-access"
    path.touch(0o600)
    path.write_text(cluster.access_file.read_text().replace(f'"{second}", "{third}"', f'"{third}", "{replacement}"'))
    assert second not in path.read_text()
    options = [f"--scheduler={address}" for address in (first, replacement, third)]
    cluster.run("access", "create", *options, "--secret-from", path, "--output", path)
    assert f'"{first}", "{replacement}", "{third}"' in path.read_text()


def test_members_ignore_a_file_that_moves_a_connected_member(group):
    cluster = group.cluster
    first, second, third = group.addresses
    client_file = cluster.directory / "client-access"
    group.write_access_file(client_file, group.addresses)
    cluster.environment["HANDOFF_ACCESS"] = str(client_file)
    edited_file = cluster.directory / "edited-access"
    edited_file.touch(0o600)
    text = cluster.access_file.read_text()
    edited_file.write_text(text.replace(f'"{second}", "{third}"', f'"{third}", "{cluster.reserve_address()}"'))
    assert first in edited_file.read_text() and second not in edited_file.read_text()
    edited_file.rename(cluster.access_file)
    group.kill_members(1)
    # A member reads its file every 2 s while another is unreachable.
    for _ in range(5):
        time.sleep(1)
        cluster.submit([{"name": "task", "command": "true"}])
    assert "in its own access file" not in cluster.read_log("member-0")
