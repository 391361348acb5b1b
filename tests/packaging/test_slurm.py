"""The Slurm script, on a Slurm of one node that the test starts on loopback."""

import os
import re
import shutil
import subprocess
from contextlib import ExitStack

import pytest
from harness import BINARY, REPOSITORY, Cluster, reserve_port, wait_until

SCRIPT = REPOSITORY / "packaging/slurm/handoff-worker.sbatch"
# The daemons listen on the address of the host name, whatever the configuration says, and have no authentication.
ON_LOCALHOST = ["unshare", "--uts", "sh", "-c", 'hostname localhost && exec "$@"', "sh"]

pytestmark = pytest.mark.skipif(
    not shutil.which("slurmctld") or subprocess.run([*ON_LOCALHOST, "true"], capture_output=True).returncode != 0,
    reason="needs slurmctld, slurmd, slurm-client and a UTS namespace (root with CAP_SYS_ADMIN)",
)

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
    (tmp_path / "scratch").mkdir()
    environment = {**cluster.environment, "SLURM_CONF": str(tmp_path / "slurm.conf")}
    environment |= {"PATH": f"{BINARY.parent}:{os.environ['PATH']}", "HANDOFF_SCRATCH": str(tmp_path / "scratch")}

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
        run("scancel", "--me")
        wait_until(lambda: not run("squeue", "--noheader"), "every Slurm job has ended")


def test_array_of_workers_runs_job_and_drains_on_cancel(cluster, run_slurm_command, tmp_path):
    allocation = ["--array=1-2", "--cpus-per-task=2", "--mem=500M", "--time=10:00"]
    run_slurm_command("sbatch", *allocation, SCRIPT, "--listen", "127.0.0.1:0")
    wait_until(
        lambda: [row["state"] for row in cluster.get_json("workers")] == ["active"] * 2, "two workers are active"
    )
    assert {(row["cpus"], row["memory_bytes"]) for row in cluster.get_json("workers")} == {(2, 500 << 20)}
    time_limit = re.search(r"--time-limit (\d+)s", next(tmp_path.glob("slurm-*.out")).read_text())
    assert 400 < int(time_limit[1]) <= 585
    cluster.run("run", "--array", "1-20", "--", "true")

    run_slurm_command("scancel", "--me")
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == ["drained"] * 2, "both are drained")
    wait_until(lambda: not list((tmp_path / "scratch").iterdir()), "the workers' directories are removed")


def test_cancel_leaves_nothing_although_no_peer_takes_the_replicas(cluster, run_slurm_command, tmp_path):
    """KillWait has its default. One worker has a --drain-timeout beyond it."""
    for options in ([], ["--drain-timeout", "10m"]):
        run_slurm_command("sbatch", "--cpus-per-task=1", "--mem=500M", SCRIPT, "--listen", "127.0.0.1:0", *options)
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == ["active"] * 2, "two workers")
    tasks = [{"name": "root", "command": "echo genome > out/x", "outputs": ["x"], "results": ["x"]}]
    command = f"touch {tmp_path}/started; sleep 600"
    job_id = cluster.submit([*tasks, {"name": "reader", "command": command, "inputs": ["root/x"], "retries": 0}])
    wait_until((tmp_path / "started").exists)

    run_slurm_command("scancel", "--me")
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"), "every Slurm job has ended")
    assert list((tmp_path / "scratch").iterdir()) == []
    # Slurm's SIGTERM is no failure of the task.
    assert cluster.get_tasks(job_id)["reader"]["state"] != "failed"


def wait_for_worker_state(cluster: Cluster, state: str) -> None:
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == [state], f"the worker is {state}")


def test_worker_offers_its_allocation_whatever_the_submitter_exports(cluster, run_slurm_command, tmp_path):
    variables = ["SLURM_MEM_PER_NODE=100", "SQUEUE_PARTITION=urgent", "SLURM_TIME_FORMAT=relative"]
    allocation = ["--gpus=2", "--mem-per-gpu=300M", "--time=10:00"]
    run_slurm_command("env", *variables, "sbatch", *allocation, SCRIPT, "--listen", "127.0.0.1:0")
    wait_for_worker_state(cluster, "active")
    assert cluster.get_json("workers")[0]["memory_bytes"] == 600 << 20
    assert 400 < int(re.search(r"--time-limit (\d+)s", (tmp_path / "slurm-1.out").read_text())[1]) <= 585
    task = {"name": "t", "command": 'test "$CUDA_VISIBLE_DEVICES" = 0,1', "resources": {"gpu": 2}}
    cluster.run("run", cluster.write_job([task]))


def test_worker_follows_a_suspension_and_a_new_time_limit(cluster, run_slurm_command, tmp_path):
    run_slurm_command("sbatch", "--mem=500M", "--time=10:00", SCRIPT, "--listen", "127.0.0.1:0")
    wait_for_worker_state(cluster, "active")
    job_id = cluster.submit([{"name": "t", "command": "echo saved > out/x", "outputs": ["x"], "results": ["x"]}])
    cluster.wait_for_task(job_id, "t", "finished")
    run_slurm_command("scontrol", "update", "JobId=1", "TimeLimit=3:00:30")
    run_slurm_command("scontrol", "suspend", "1")
    wait_for_worker_state(cluster, "disconnected")
    run_slurm_command("scontrol", "resume", "1")
    wait_until(lambda: "the time limit now ends in 3h00m" in (tmp_path / "slurm-1.out").read_text())
    cluster.run("collect", job_id, "--results", tmp_path / "results")
    assert (tmp_path / "results/t/x").read_text() == "saved\n"
    assert cluster.get_status(job_id)["attempt_count"] == 1


def test_preempted_worker_drains_for_the_grace_time(cluster, run_slurm_command, tmp_path):
    run_slurm_command("sbatch", "--cpus-per-task=4", "--mem=500M", "--time=60", SCRIPT, "--listen", "127.0.0.1:0")
    wait_for_worker_state(cluster, "active")
    wait_until(lambda: "handoff-notice" in run_slurm_command("squeue", "--steps", "--format=%j"))
    command = f"touch {tmp_path}/started; until [ -e {tmp_path}/gate ]; do sleep 0.1; done"
    job_id = cluster.submit([{"name": "t", "command": command}])
    wait_until((tmp_path / "started").exists)
    run_slurm_command("sbatch", "--partition=urgent", "--mem=500M", "--wrap", f"touch {tmp_path}/urgent")
    wait_for_worker_state(cluster, "draining")
    assert re.search(
        r"draining after a notice of its end, for at most 2[6-8]\d s", (tmp_path / "slurm-1.out").read_text()
    )
    (tmp_path / "gate").touch()
    wait_for_worker_state(cluster, "drained")
    status = cluster.get_status(job_id)
    assert (status["state"], status["attempt_count"]) == ("finished", 1)
    wait_until((tmp_path / "urgent").exists, "the allocation has ended before its grace time")


def test_cancel_of_a_local_run_removes_its_temporary_cluster(run_slurm_command, tmp_path):
    command = (
        f"TMPDIR={tmp_path}/scratch handoff run --local 1 --array 1 -- sh -c 'touch {tmp_path}/started; sleep 600'"
    )
    run_slurm_command("sbatch", "--mem=500M", "--wrap", command)
    wait_until((tmp_path / "started").exists)
    run_slurm_command("scancel", "--me")
    wait_until(lambda: not run_slurm_command("squeue", "--noheader"), "every Slurm job has ended")
    wait_until(lambda: not list((tmp_path / "scratch").iterdir()), "the directory is removed", timeout=10)
