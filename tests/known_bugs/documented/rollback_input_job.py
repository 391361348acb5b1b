"""A job that loses an output whose rerun fits a disk of 100 MB only without an output of `rerun = "never"`."""

from scenario import IS_CONTROL, make_task, make_wait_command

LOST_OUTPUT_BYTES = 12345


def make_job(directory, is_split_random):
    """`join` deletes the replica of split/large below `directory` once. A rollback of `join` would read fetch/x."""
    split_marker, loss_marker = directory / "split-has-run", directory / "replica-was-deleted"
    source = "/dev/urandom" if is_split_random else "/dev/zero"
    split = f"""
        head -c 55MB /dev/zero > scratch; sleep 1; rm scratch
        head -c 1000 {source} > out/small; head -c {LOST_OUTPUT_BYTES} {source} > out/large; touch {split_marker}
    """
    fetch = f"{make_wait_command(split_marker)}; head -c {1 if IS_CONTROL else 45}MB /dev/zero > out/x"
    delete_replica = f"rm {directory}/**/jobs/*/*.{LOST_OUTPUT_BYTES}.*"
    join = f"shopt -s globstar; if mkdir {loss_marker}; then {delete_replica}; fi; touch out/x"
    return [
        make_task("split", split, outputs=["small", "large"], results=[], disk="60MB"),
        make_task("fetch", fetch, results=[], rerun="never", disk="1MB"),
        make_task("join", join, "fetch/x", "split/small", results=[], disk="1MB"),
        make_task("finish", "touch out/x", "join/x", "split/large", disk="1MB"),
    ]
