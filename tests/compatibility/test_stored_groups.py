"""Starts a group on state directories of an earlier release that have different histories."""

import shutil
from contextlib import closing
from pathlib import Path

from group_harness import MEMBERS, Group
from harness import Cluster

# Release 0.4.0 wrote these directories, without a history. All three have the job "early". A recovery from member 0
# added the jobs "abandoned" in two generations. A second one, from member 1, added "final" in one generation.
TWO_RECOVERIES_ARCHIVE = Path(__file__).parent / "groups/two-recoveries-0.4.0.tar.xz"


def test_abandoned_journal_with_a_higher_generation_is_not_chosen(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "group")) as cluster:
        shutil.unpack_archive(TWO_RECOVERIES_ARCHIVE, cluster.directory)
        group = Group(cluster)
        group.directories = [cluster.directory / f"state-{index}" for index in MEMBERS]
        group.start_members()
        group.confirm_journal(1)
        group.wait_for_all_members()
        assert [job["name"] for job in cluster.get_json("jobs")] == ["early", "final"]
        assert [path.parent for path in cluster.directory.glob("*/journal-replaced-*")] == group.directories[:1]
