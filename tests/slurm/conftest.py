"""A Slurm of one node on loopback."""

import os
import shutil
import subprocess
from contextlib import ExitStack

import pytest
from harness import BINARY, Cluster, reserve_port, wait_until

# The daemons listen on the address of the host name, whatever the configuration says, and have no authentication.
ON_LOCALHOST = ["unshare", "--uts", "sh", "-c", 'hostname localhost && exec "$@"', "sh"]

CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort={controller_port}
SlurmdPort={node_port}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthType=auth/none
CredType=cred/none
SlurmUser=root
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
NodeName=node NodeAddr=127.0.0.1 CPUs=4 RealMemory=2000 Gres=gpu:2
GresTypes=gpu
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
PartitionName=main Nodes=node Default=YES GraceTime=300
PartitionName=urgent Nodes=node PriorityTier=2
"""


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.start_scheduler()
        yield cluster
    finally:
        cluster.close()


@pytest.fixture
def run_slurm_command(cluster, tmp_path):
    """Starts Slurm. The commands of `cluster` use it too."""
    if not shutil.which("slurmctld") or subprocess.run([*ON_LOCALHOST, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs slurmctld, slurmd, slurm-client and a UTS namespace (root with CAP_SYS_ADMIN)")
    (tmp_path / "scratch").mkdir()
    cluster.environment |= {"SLURM_CONF": str(tmp_path / "slurm.conf"), "HANDOFF_SCRATCH": str(tmp_path / "scratch")}
    cluster.environment["XDG_STATE_HOME"] = str(tmp_path)
    environment = {**cluster.environment, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}

    def run(*command):
        return subprocess.run(command, env=environment, cwd=tmp_path, stdout=subprocess.PIPE, text=True).stdout

    with reserve_port() as controller, reserve_port() as node, ExitStack() as teardown:
        ports = {"controller_port": controller.getsockname()[1], "node_port": node.getsockname()[1]}
        (tmp_path / "slurm.conf").write_text(CONFIGURATION.format(directory=tmp_path, **ports))
        # No configured plugin uses cgroups, but slurmd's autodetection fails without /sys/fs/cgroup.
        (tmp_path / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        (tmp_path / "gres.conf").write_text("Name=gpu File=/dev/null\nName=gpu File=/dev/zero\n")
        for command in (["slurmctld", "-D"], ["slurmd", "-D", "-N", "node"]):
            daemon = teardown.enter_context(subprocess.Popen([*ON_LOCALHOST, *command], env=environment))
            teardown.callback(daemon.terminate)
        wait_until(lambda: "idle" in run("sinfo"), "the Slurm node is idle")
        yield run
        for job in cluster.get_json("jobs"):  # A pool would replace the cancelled allocations.
            cluster.run("cancel", job["id"], exit_code=None)
        run("scancel", "--me")
        wait_until(lambda: not run("squeue", "--noheader"), "every Slurm job has ended")
