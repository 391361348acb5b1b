"""After a change of the secret, `cluster stop` finds no cluster through an updated copy of DIR/access.

--control: the secret stays.
"""

import shutil

from harness import IS_CONTROL, report_verdict, run_script
from local_cluster import open_local_cluster, start_local_cluster


def main():
    with open_local_cluster() as cluster:
        start_local_cluster(cluster, 1)
        if not IS_CONTROL:
            (scheduler,) = cluster.query_json("schedulers")
            cluster.run_command("access", "create", "--scheduler", scheduler["address"], "--output", "new", check=True)
            (cluster.root / "new").rename(cluster.access)
        shutil.copy(cluster.access, cluster.root / "copy")
        result = cluster.run_command("cluster", "stop", "--access", "copy")
    return report_verdict(result.returncode != 0, f"exit_code={result.returncode}: {result.stderr.strip()}")


run_script(main)
