"""A worker that no scheduler has ever accepted exits if its secret stays rejected."""

from group_harness import Group


def test_workers_with_a_wrong_secret_exit(stopped_cluster):
    """One worker's file names all members. The other's names one, as the file of a single scheduler does."""
    cluster = stopped_cluster
    group = Group(cluster)
    group.start_members()
    group.wait_for_all_members()
    workers = []
    for count in (1, 3):
        path = cluster.directory / f"wrong-{count}"
        options = [f"--scheduler={address}" for address in group.addresses[:count]]
        cluster.run("access", "create", *options, "--output", path)
        arguments = ["worker", "--access", path, "--directory", cluster.directory / f"worker-{count}"]
        workers.append((path, cluster.spawn(path.name, *arguments, "--listen=127.0.0.1:0")))
    for path, worker in workers:
        assert cluster.wait_for_command(worker) == 1
        assert f"has rejected the secret of the access file {path}" in cluster.read_log(path.name)
