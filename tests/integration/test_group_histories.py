"""Members whose journals have different histories continue only a confirmed one, and delete no record of another."""

import shutil

import pytest
from group_harness import MEMBERS, Group
from harness import TIMEOUT_SECONDS, wait_until
from test_journal_conflicts import find_code
from test_state_recovery import (
    HEADER_BYTES,
    finish_job,
    flip_bit,
    list_job_names,
    list_replaced_journals,
    run_failing_scheduler,
    start_single_scheduler,
    stop_group_with_lagging_member,
    submit_job,
    wait_for_equal_journals,
)


def start_group(group):
    group.write_access_file(group.cluster.access_file, group.addresses)
    group.start_members()
    group.wait_for_all_members()


def resolve_conflict(group, kept_index):
    """Starts all members, expects them to wait, and confirms the journal of member `kept_index`."""
    group.write_access_file(group.cluster.access_file, group.addresses)
    group.start_members()
    group.confirm_journal(kept_index)
    group.wait_for_all_members()


def list_kept_job_names(group):
    """Stops the group, and starts a single scheduler on its only `journal-replaced-*`."""
    group.kill_members()
    [kept_directory] = list_replaced_journals(group)
    group.directories[0] = shutil.move(kept_directory, group.cluster.directory / "kept")
    (group.directories[0] / "journal/generation").unlink(missing_ok=True)
    group.write_access_file(group.cluster.access_file, group.addresses[:1])
    group.start_members(0)
    wait_until(lambda: group.get_states() == ["leader"])
    return list_job_names(group.cluster)


def test_journal_that_a_single_scheduler_found_outdated_supersedes_no_member(group):
    cluster = group.cluster
    leader, lagging, _ = group.wait_for_all_members()
    worker = cluster.start_worker()
    wait_for_equal_journals(group)
    group.kill_members(lagging)
    submit_job(cluster, "late")
    [graph] = wait_until(lambda: list((group.directories[leader] / "graphs").glob("?" * 32)))
    wait_until(lambda: graph.name in (worker.directory / "identity").read_text())
    group.kill_members(*group.processes)
    group.write_access_file(cluster.access_file, [group.addresses[lagging]])
    (group.directories[lagging] / "journal/generation").unlink()
    group.start_members(lagging)
    assert group.processes[lagging].wait(TIMEOUT_SECONDS) == 1
    assert "is an outdated copy" in cluster.read_log(f"member-{lagging}")
    resolve_conflict(group, leader)
    assert list_job_names(cluster) == ["late"]
    assert [path.parent for path in list_replaced_journals(group)] == [group.directories[lagging]]


@pytest.mark.parametrize("keeps_backup", [False, True])
def test_outdated_backup_from_before_the_conversion_conflicts_with_the_group(cluster, keeps_backup):
    submit_job(cluster, "early")
    cluster.kill_scheduler()
    group = Group(cluster)
    backup = group.save_directory(0)
    group.write_access_file(cluster.access_file, group.addresses[:1])
    cluster.start_scheduler()
    for _ in range(10):  # The backup stays shorter than the journal at the conversion.
        submit_job(cluster, "single")
    cluster.kill_scheduler()
    start_group(group)
    worker = cluster.start_worker()
    early_graphs = set((group.directories[0] / "graphs").glob("?" * 32))
    submit_job(cluster, "late")
    [graph] = wait_until(lambda: set((group.directories[0] / "graphs").glob("?" * 32)) - early_graphs)
    wait_until(lambda: graph.name in (worker.directory / "identity").read_text())
    wait_for_equal_journals(group)
    group.kill_members()
    group.replace_directory(0, backup)
    group.write_access_file(cluster.access_file, group.addresses[:1])
    group.start_members(0)
    assert group.processes[0].wait(TIMEOUT_SECONDS) == 1
    assert "is an outdated copy" in cluster.read_log("member-0")
    # This code clears the worker's mark, and chooses no journal.
    group.arguments += ("--confirm-journal", find_code(cluster.read_log("member-0")))
    if keeps_backup:
        group.write_access_file(cluster.access_file, group.addresses)
        group.start_members()
        group.confirm_journal(0)
        assert group.processes[0].wait(TIMEOUT_SECONDS) == 1  # The leader asks for the code of the mark.
        group.kill_members()
        start_group(group)
        assert list_job_names(cluster) == ["early"]
    else:
        resolve_conflict(group, 1)
        assert list_job_names(cluster) == ["early"] + ["single"] * 10 + ["late"]
    replaced_directories = group.directories[1:] if keeps_backup else group.directories[:1]
    assert [path.parent for path in list_replaced_journals(group)] == replaced_directories


@pytest.mark.parametrize(
    ("restarts_all", "abandoned_count", "generation_count"), [(False, 1, 1), (True, 12, 1), (True, 1, 3)]
)
def test_two_recoveries_keep_both_histories(group, restarts_all, abandoned_count, generation_count):
    cluster = group.cluster
    survivor, lost = stop_group_with_lagging_member(group)
    lost_directory = group.save_directory(lost)
    for index in set(MEMBERS) - {survivor}:
        group.replace_directory(index, None)
    resolve_conflict(group, survivor)
    for _ in range(abandoned_count):
        submit_job(cluster, "abandoned")
    for _ in range(generation_count - 1):  # The abandoned history gets a higher number than the final one.
        group.kill_members()
        start_group(group)
    wait_for_equal_journals(group)
    group.kill_members()
    abandoned_directory = group.save_directory(survivor)
    for index in MEMBERS:
        group.replace_directory(index, lost_directory if index == lost else None)
    resolve_conflict(group, lost)
    submit_job(cluster, "final")
    wait_for_equal_journals(group)

    restarted = MEMBERS if restarts_all else [survivor]
    group.kill_members(*restarted)
    group.replace_directory(survivor, abandoned_directory)
    group.start_members(*restarted)
    if restarts_all:
        group.confirm_journal(lost)
    group.wait_for_all_members()
    assert list_job_names(cluster) == ["early"] + ["late"] * 5 + ["final"]
    assert list_kept_job_names(group) == ["early"] + ["abandoned"] * abandoned_count


def test_members_refuse_to_choose_between_two_histories(group):
    cluster = group.cluster
    survivor, lost = stop_group_with_lagging_member(group)
    lost_directory = group.save_directory(lost)
    for index in set(MEMBERS) - {survivor}:
        group.replace_directory(index, None)
    resolve_conflict(group, survivor)
    wait_for_equal_journals(group)
    group.kill_members()
    start_single_scheduler(group, survivor)
    submit_job(cluster, "abandoned")
    group.kill_members(survivor)
    abandoned_directory = group.save_directory(survivor)
    for index in MEMBERS:
        group.replace_directory(index, lost_directory if index == lost else None)
    resolve_conflict(group, lost)
    submit_job(cluster, "final")
    wait_for_equal_journals(group)
    group.kill_members()

    group.replace_directory(survivor, abandoned_directory)
    logs = {f"member-{index}": len(cluster.read_log(f"member-{index}")) for index in MEMBERS}
    group.start_members()
    wait_until(lambda: all("provably contains" in cluster.read_log(name)[offset:] for name, offset in logs.items()))
    assert group.get_states() == ["catching-up"] * 3
    group.kill_members(survivor)
    group.replace_directory(survivor, None)
    group.start_members(survivor)
    group.wait_for_all_members()
    assert list_job_names(cluster) == ["early"] + ["late"] * 5 + ["final"]
    assert list_replaced_journals(group) == []


def test_members_refuse_to_choose_between_two_single_schedulers(group):
    group.wait_for_all_members()
    submit_job(group.cluster, "early")
    wait_for_equal_journals(group)
    group.kill_members()
    for index, names in enumerate([["short"], ["long"] * 5]):
        start_single_scheduler(group, index)
        for name in names:
            submit_job(group.cluster, name)
        group.kill_members(index)
    group.replace_directory(2, None)
    resolve_conflict(group, 0)
    assert list_job_names(group.cluster) == ["early", "short"]


def test_copies_of_a_single_scheduler_form_a_group(group):
    group.wait_for_all_members()
    submit_job(group.cluster, "early")
    wait_for_equal_journals(group)
    group.kill_members()
    start_single_scheduler(group, 0)
    submit_job(group.cluster, "single")
    group.kill_members(0)
    for index in MEMBERS[1:]:
        group.replace_directory(index, group.save_directory(0))
    start_group(group)
    assert list_job_names(group.cluster) == ["early", "single"]


def test_single_scheduler_forms_a_group_with_its_old_backup(cluster):
    submit_job(cluster, "early")
    cluster.kill_scheduler()
    backup = shutil.copytree(cluster.state_directory, cluster.directory / "backup")
    cluster.start_scheduler("--snapshot-interval=1")
    submit_job(cluster, "late")
    cluster.kill_scheduler()
    group = Group(cluster)
    group.directories[1] = backup
    start_group(group)
    assert list_job_names(cluster) == ["early", "late"]
    assert list_replaced_journals(group) == []


def test_longer_journal_of_a_single_scheduler_conflicts_with_later_records_of_the_group(group):
    lagging, leader = stop_group_with_lagging_member(group)
    start_single_scheduler(group, lagging)
    for _ in range(20):
        submit_job(group.cluster, "abandoned")
    group.kill_members(lagging)
    group.start_members(lagging)  # A restart must not move the stored position at which the single scheduler began.
    wait_until(lambda: group.get_states() == ["leader"])
    group.kill_members(lagging)
    resolve_conflict(group, leader)
    assert list_job_names(group.cluster) == ["early"] + ["late"] * 5


def test_member_that_has_missed_generations_keeps_no_copy(group):
    lagging, _ = stop_group_with_lagging_member(group)
    lagging_directory = group.save_directory(lagging)
    for _ in range(2):
        start_group(group)
        group.kill_members()
    group.replace_directory(lagging, lagging_directory)
    start_group(group)
    assert list_job_names(group.cluster) == ["early"] + ["late"] * 5
    assert list_replaced_journals(group) == []


@pytest.mark.parametrize("has_joined", [False, True])
def test_single_scheduler_refuses_a_member_that_has_not_fetched_the_journal(group, has_joined):
    cluster = group.cluster
    group.wait_for_all_members()
    submit_job(cluster)
    wait_for_equal_journals(group)
    group.kill_members()
    reservation = (group.directories[0] / "group-generation").read_bytes()
    group.replace_directory(0, None)
    group.start_members(0)
    wait_until(lambda: group.get_states()[0] == "catching-up")
    group.kill_members(0)
    if has_joined:
        (group.directories[0] / "group-generation").write_bytes(reservation)
    group.write_access_file(cluster.access_file, group.addresses[:1])
    assert "generation=0 and journal_position=0" in run_failing_scheduler(cluster)
    start_group(group)
    assert list_job_names(cluster) == ["job"]


def stop_group_with_one_longest_journal(group):
    """Returns the graph of job 1, which every member has, in the directory of member 0, which alone has job 2."""
    group.wait_for_all_members()
    submit_job(group.cluster, "early")
    wait_for_equal_journals(group)
    [graph] = (group.directories[0] / "graphs").iterdir()
    group.kill_members()
    copies = {index: group.save_directory(index) for index in MEMBERS[1:]}
    start_group(group)
    submit_job(group.cluster, "late")
    wait_for_equal_journals(group)
    group.kill_members()
    for index, copy in copies.items():
        group.replace_directory(index, copy)
    return graph


@pytest.mark.parametrize("is_missing", [False, True])
def test_member_with_the_longest_journal_fetches_its_damaged_graph(group, is_missing):
    graph = stop_group_with_one_longest_journal(group)
    expected = graph.read_bytes()
    for path in (graph, group.directories[1] / "graphs" / graph.name):
        if is_missing:
            path.unlink()
        else:
            flip_bit(path, HEADER_BYTES)
    start_group(group)
    assert list_job_names(group.cluster) == ["early", "late"]
    assert [(directory / "graphs" / graph.name).read_bytes() for directory in group.directories] == [expected] * 3
    finish_job(group.cluster, 1)


def test_graph_that_is_damaged_on_every_member_is_an_error(group):
    graph = stop_group_with_one_longest_journal(group)
    for directory in group.directories:
        flip_bit(directory / "graphs" / graph.name, HEADER_BYTES)
    group.start_members()
    assert group.processes[0].wait(TIMEOUT_SECONDS) == 1
    assert f"{graph} is corrupt" in group.cluster.read_log("member-0").splitlines()[-1]
    group.kill_members()


def test_replaced_journal_is_kept_where_hard_links_fail(group):
    survivor, returning = stop_group_with_lagging_member(group)
    lost_directory = group.save_directory(returning)
    for index in set(MEMBERS) - {survivor}:
        group.replace_directory(index, None)
    resolve_conflict(group, survivor)
    group.kill_members(returning)
    group.replace_directory(returning, lost_directory)
    graphs = group.directories[returning] / "graphs"
    script = f'mount --bind {graphs} {graphs}; exec "$@"'  # link(2) crosses no mount.
    group.cluster.launchers[f"member-{returning}"] = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-ec",
        script,
        "sh",
    ]
    group.start_members(returning)
    group.wait_for_all_members()
    assert list_kept_job_names(group) == ["early"] + ["late"] * 5
