"""A scheduler or a member deletes nothing from a state directory that is damaged, incomplete or on another history."""

import re
import shutil
import struct

import pytest
from group_harness import MEMBERS, Group
from harness import TIMEOUT_SECONDS, read_tree, wait_until

HEADER_BYTES = 32  # Of a file and of a record.
UNUSED_TOKEN = "f" * 32


def submit_job(cluster, name="job"):
    """The job waits for a worker with a GPU."""
    task = 'command = "echo done > out/x"\noutputs = ["x"]\nresults = ["x"]\nresources = { gpu = 1 }'
    return cluster.submit(f'name = "{name}"\n[tasks.task]\n{task}\n')


def finish_job(cluster, job_id):
    cluster.start_worker("--resource", "gpu=1")
    results = cluster.directory / f"results-{job_id}"
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"task/x": "done\n"}


def list_job_names(cluster):
    return [job["name"] for job in cluster.get_json("jobs")]


def read_files(state_directory):
    return {path: path.read_bytes() for name in ("journal", "graphs") for path in (state_directory / name).iterdir()}


def write_bytes_at(path, offset, data):
    with path.open("r+b") as stream:
        stream.seek(offset)
        stream.write(data)


def flip_bit(path, offset):
    write_bytes_at(path, offset, bytes([path.read_bytes()[offset] ^ 1]))


def find_segment(state_directory):
    [path] = (state_directory / "journal").glob("segment-*")
    return path


def damage_last_submit(state_directory, destroys_later_records):
    """Flips a bit in the record that names the newest graph, and returns the segment's path."""
    path = find_segment(state_directory)
    graph = max((state_directory / "graphs").iterdir(), key=lambda graph: graph.stat().st_mtime_ns)
    data = path.read_bytes()
    token_offset = data.index(graph.name.encode())
    flip_bit(path, token_offset)
    end_offset = HEADER_BYTES
    while end_offset < token_offset:
        end_offset += HEADER_BYTES + struct.unpack_from("<Q", data, end_offset + 8)[0]
    if destroys_later_records:
        write_bytes_at(path, end_offset, bytes(len(data) - end_offset))
    return path


def run_failing_scheduler(cluster, state_directory=None):
    options = ["--state-directory", state_directory or cluster.state_directory, "--lease=10m"]
    return cluster.run("scheduler", *options, exit_code=1).stderr


@pytest.fixture
def single(stopped_cluster):
    """One scheduler that has acknowledged job 1."""
    stopped_cluster.start_scheduler()
    submit_job(stopped_cluster)
    return stopped_cluster


@pytest.mark.parametrize("is_member", [False, True])
def test_graphs_without_a_journal_are_an_error(single, is_member):
    single.kill_scheduler()
    segment = find_segment(single.state_directory)
    moved_segment = segment.rename(single.directory / "segment")
    files = read_files(single.state_directory)
    group = Group(single)
    if not is_member:
        group.write_access_file(single.access_file, [single.address])
    options = ["--state-directory", single.state_directory, "--listen", single.address]
    assert f"{segment} is missing" in single.run("scheduler", *options, exit_code=1).stderr
    assert read_files(single.state_directory) == files
    moved_segment.rename(segment)
    group.write_access_file(single.access_file, [single.address])
    single.start_scheduler()
    finish_job(single, 1)


def test_garbage_collection_keeps_files_of_the_user(stopped_cluster):
    cluster = stopped_cluster
    graphs = cluster.state_directory / "graphs"
    expected = {"plot.png": "plot", f"{'0' * 32}/chr1.gfa": "graph"}
    for name, text in expected.items():
        (graphs / name).parent.mkdir(parents=True, exist_ok=True)
        (graphs / name).write_text(text)
    cluster.start_scheduler("--lease=200ms")
    cluster.kill_scheduler()
    (graphs / UNUSED_TOKEN).touch()
    cluster.start_scheduler()
    wait_until(lambda: not (graphs / UNUSED_TOKEN).exists())
    assert read_tree(graphs) == expected


@pytest.mark.parametrize("destroys_later_records", [False, True])
def test_damage_to_the_last_acknowledged_record_is_an_error(single, destroys_later_records):
    single.kill_scheduler()
    segment = damage_last_submit(single.state_directory, destroys_later_records)
    files = read_files(single.state_directory)
    assert f"{segment} is corrupt" in run_failing_scheduler(single)
    assert read_files(single.state_directory) == files


def test_torn_tail_stays_if_a_graph_is_corrupt(single):
    single.kill_scheduler()
    write_bytes_at(find_segment(single.state_directory), 100_000, b"torn")
    [graph] = (single.state_directory / "graphs").iterdir()
    flip_bit(graph, HEADER_BYTES)
    files = read_files(single.state_directory)
    assert f"{graph} is corrupt" in run_failing_scheduler(single)
    assert read_files(single.state_directory) == files


def test_cut_record_and_its_graph_stay_when_a_worker_shows_the_loss(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_scheduler()
    worker = cluster.start_worker()
    submit_job(cluster)
    [graph] = (cluster.state_directory / "graphs").iterdir()
    wait_until(lambda: graph.name in (worker.directory / "identity").read_text())
    cluster.kill_scheduler()
    damage_last_submit(cluster.state_directory, destroys_later_records=True)
    (cluster.state_directory / "journal/synced-position").unlink()  # Only the worker knows the position.
    assert "outdated copy" in run_failing_scheduler(cluster)
    assert graph.exists()
    assert graph.name[1:].encode() in (cluster.state_directory / "journal/cut-tail").read_bytes()


def wait_for_equal_journals(group):
    wait_until(lambda: len({row["journal_position"] for row in group.cluster.get_json("schedulers")}) == 1)


def start_worker_for_member(group, index):
    """The only worker reaches no other member, so the leader transfers the leadership to member `index`."""
    cluster = group.cluster
    addresses = [group.addresses[other] if other == index else cluster.reserve_address() for other in MEMBERS]
    access_file = cluster.directory / f"access-{len(cluster.workers)}"
    group.write_access_file(access_file, addresses)
    return cluster.start_worker("--access", access_file, wait=False)


def make_leader(group, index):
    worker = start_worker_for_member(group, index)
    group.cluster.wait_for_workers([worker.name])
    assert group.wait_for_all_members()[0] == index
    worker.kill()


def start_single_scheduler(group, index):
    group.write_access_file(group.cluster.access_file, [group.addresses[index]])
    (group.directories[index] / "journal/generation").unlink()
    group.start_members(index)
    wait_until(lambda: group.get_states() == ["leader"])


def list_replaced_journals(group):
    return [path for directory in group.directories for path in directory.glob("journal-replaced-*")]


@pytest.mark.parametrize("destroys_later_records", [False, True])
def test_elected_member_with_a_damaged_journal_exits_alone(group, destroys_later_records):
    cluster = group.cluster
    _, damaged, _ = group.wait_for_all_members()
    job_id = submit_job(cluster)
    wait_for_equal_journals(group)
    damage_last_submit(group.directories[damaged], destroys_later_records)
    worker = start_worker_for_member(group, damaged)
    assert group.processes[damaged].wait(TIMEOUT_SECONDS) == 1
    assert "is corrupt" in cluster.read_log(f"member-{damaged}")
    group.kill_members(damaged)
    worker.kill()
    assert [len(list((directory / "graphs").iterdir())) for directory in group.directories] == [1, 1, 1]
    finish_job(cluster, job_id)


@pytest.mark.parametrize("is_missing", [False, True])
def test_member_fetches_a_damaged_graph_before_it_is_a_follower(group, is_missing):
    cluster = group.cluster
    job_id = submit_job(cluster)
    wait_for_equal_journals(group)
    _, damaged, other = group.wait_for_all_members()
    [graph] = (group.directories[damaged] / "graphs").iterdir()
    expected = graph.read_bytes()
    if is_missing:  # Each new leader lists the graphs that the journal needs.
        graph.unlink()
        make_leader(group, other)
        wait_until(graph.exists)
    else:
        group.kill_members()
        flip_bit(graph, HEADER_BYTES)
        group.start_members()
    group.wait_for_all_members()
    assert graph.read_bytes() == expected
    make_leader(group, damaged)
    finish_job(cluster, job_id)


def test_members_remove_unused_graphs(stopped_cluster):
    group = Group(stopped_cluster, "--lease=500ms")
    group.start_members()
    group.wait_for_all_members()
    submit_job(stopped_cluster)
    wait_for_equal_journals(group)
    group.kill_members()
    for directory in group.directories:  # Corrupt on every member, which must not prevent an election.
        (directory / "graphs" / UNUSED_TOKEN).touch()
    group.start_members()
    wait_until(lambda: not any((directory / "graphs" / UNUSED_TOKEN).exists() for directory in group.directories))
    group.wait_for_all_members()
    assert [len(list((directory / "graphs").iterdir())) for directory in group.directories] == [1, 1, 1]


def test_leader_with_a_slow_disk_completes_its_journal_when_it_stops(group):
    _, slow, _ = group.wait_for_all_members()
    group.kill_members(slow)
    group.arguments = ("--fsync-delay=700ms",)
    group.start_members(slow)
    group.arguments = ()
    group.wait_for_all_members()
    make_leader(group, slow)
    names = ["first", "second", "third"]
    for name in names:
        submit_job(group.cluster, name)
    for process in group.processes.values():
        process.terminate()
    assert [process.wait(TIMEOUT_SECONDS) for process in group.processes.values()] == [0, 0, 0]
    group.kill_members()
    start_single_scheduler(group, slow)
    assert list_job_names(group.cluster) == names


def stop_group_with_lagging_member(group):
    """Returns the index of a member that has only the job "early", and of one that also has five jobs "late"."""
    leader, lagging, _ = group.wait_for_all_members()
    submit_job(group.cluster, "early")
    wait_for_equal_journals(group)
    group.kill_members(lagging)
    for _ in range(5):
        submit_job(group.cluster, "late")
    group.kill_members(*group.processes)
    return lagging, leader


def read_journal_versions(group):
    """Returns, by member, the generation and the position in the refusal of a single scheduler."""
    group.write_access_file(group.cluster.access_file, group.addresses[:1])

    def read_version(index):
        message = run_failing_scheduler(group.cluster, group.directories[index])
        return [int(number) for number in re.search(r"generation=(\d+) and journal_position=(\d+)", message).groups()]

    return [read_version(index) for index in MEMBERS]


def test_refusal_of_a_single_scheduler_identifies_the_newest_journal(group):
    lagging, _ = stop_group_with_lagging_member(group)
    versions = read_journal_versions(group)
    assert versions[lagging] < max(versions)
    start_single_scheduler(group, versions.index(max(versions)))
    assert list_job_names(group.cluster) == ["early"] + ["late"] * 5


def test_journal_of_a_single_scheduler_conflicts_with_longer_ones_of_the_group_before_it(group):
    lagging, _ = stop_group_with_lagging_member(group)
    start_single_scheduler(group, lagging)
    submit_job(group.cluster, "single")
    group.kill_members(lagging)
    group.write_access_file(group.cluster.access_file, group.addresses)
    group.start_members()
    group.confirm_journal(lagging)
    group.wait_for_all_members()
    assert list_job_names(group.cluster) == ["early", "single"]
    assert len(list_replaced_journals(group)) == 2


def test_returning_member_keeps_records_that_the_group_lacks(group):
    cluster = group.cluster
    survivor, returning = stop_group_with_lagging_member(group)
    lost_directory = group.save_directory(returning)
    for index in set(MEMBERS) - {survivor}:
        group.replace_directory(index, None)
    group.start_members()
    group.confirm_journal(survivor)
    group.wait_for_all_members()
    group.kill_members(returning)
    group.replace_directory(returning, lost_directory)
    group.start_members(returning)
    group.wait_for_all_members()
    assert list_job_names(cluster) == ["early"]
    group.kill_members()

    [kept_directory] = list_replaced_journals(group)
    assert str(kept_directory) in cluster.read_log(f"member-{returning}")
    group.directories[returning] = shutil.move(kept_directory, cluster.directory / "kept")
    start_single_scheduler(group, returning)
    assert list_job_names(cluster) == ["early"] + ["late"] * 5
    finish_job(cluster, 6)


def test_member_that_only_lags_keeps_no_copy_and_the_files_of_the_user(group):
    lagging, _ = stop_group_with_lagging_member(group)
    notes = group.directories[lagging] / "journal/notes.txt"
    notes.write_text("notes")
    for restarted in (MEMBERS, [lagging]):
        group.start_members(*restarted)
        group.wait_for_all_members()
        group.kill_members(lagging)
    assert notes.read_text() == "notes"
    assert list_replaced_journals(group) == []
