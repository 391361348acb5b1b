"""A scheduler restart under 1,000 emulated workers, some of whose inventories are cut midway."""

import asyncio
import contextlib
import json
import resource
import threading
from collections.abc import Iterator
from pathlib import Path

from emulated_cluster import EmulatedCluster

WORKER_COUNT = 1000
OUTPUT_COUNT = 100
OUTPUT_BYTES = 1000
# Past the TLS handshake and inside a Hello, which lists each of a task's outputs with more than 30 bytes.
CUT_OFFSET_BYTES = 2000


class CuttingProxy:
    """Forwards TCP connections to the scheduler. While cuts remain, it ends every second one at CUT_OFFSET_BYTES."""

    def __init__(self, scheduler_port: int) -> None:
        self.remaining_cut_count = 0
        self.port = 0
        self._scheduler_port = scheduler_port
        self._connection_count = 0

    async def forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            scheduler_reader, scheduler_writer = await asyncio.open_connection("127.0.0.1", self._scheduler_port)
            self._connection_count += 1
            await asyncio.gather(
                self._copy_stream(reader, scheduler_writer, may_cut=self._connection_count % 2 == 0),
                self._copy_stream(scheduler_reader, writer, may_cut=False),
            )

    async def _copy_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, may_cut: bool) -> None:
        offset = 0
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(65536):
                if may_cut and self.remaining_cut_count > 0 and offset < CUT_OFFSET_BYTES < offset + len(data):
                    self.remaining_cut_count -= 1
                    writer.write(data[: CUT_OFFSET_BYTES - offset])
                    return
                offset += len(data)
                writer.write(data)


@contextlib.contextmanager
def run_proxy(scheduler_port: int) -> Iterator[CuttingProxy]:
    proxy = CuttingProxy(scheduler_port)
    with asyncio.Runner() as runner:
        server = runner.run(asyncio.start_server(proxy.forward_connection, "127.0.0.1", 0, backlog=2 * WORKER_COUNT))
        proxy.port = server.sockets[0].getsockname()[1]
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield proxy
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            server.close()


def write_job(path: Path) -> None:
    """Writes producers whose outputs stay stored, because their consumers also wait for a task of an hour."""
    outputs = [f"part{index}" for index in range(OUTPUT_COUNT)]
    tasks = [{"name": "slow", "command": ["task", "--sleep-ms", "3600000"], "outputs": ["done"]}]
    for index in range(WORKER_COUNT):
        tasks.append({"name": f"producer-{index}", "command": ["task", "--sleep-ms", "500"], "outputs": outputs})
        tasks.append({"name": f"consumer-{index}", "command": ["task"], "inputs": [f"producer-{index}/*", "slow/done"]})
    path.write_text("".join(json.dumps(task) + "\n" for task in tasks))


def test_retries_complete_cut_inventories_and_no_task_reruns(tmp_path: Path) -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    write_job(tmp_path / "job.jsonl")
    with EmulatedCluster(tmp_path, timeout_seconds=120) as cluster, run_proxy(cluster.port) as proxy:
        proxy_access_file = tmp_path / "proxy-access"
        proxy_access_file.touch(0o600)
        proxy_access_file.write_text(cluster.access_file.read_text().replace(f":{cluster.port}", f":{proxy.port}"))
        cluster.start_scheduler()
        cluster.start_workers(WORKER_COUNT, "--output-bytes", OUTPUT_BYTES, access_file=proxy_access_file)
        job_id = cluster.submit(tmp_path / "job.jsonl")
        cluster.wait_for_finished_tasks(job_id, WORKER_COUNT)
        before = cluster.get_status(job_id)

        cluster.kill_scheduler()
        proxy.remaining_cut_count = 300
        cluster.start_scheduler()
        cluster.wait_for_active_workers(WORKER_COUNT)
        assert proxy.remaining_cut_count == 0

        after = cluster.get_status(job_id)
        assert after["task_counts"] == before["task_counts"]
        assert after["bytes_stored"] >= WORKER_COUNT * OUTPUT_COUNT * OUTPUT_BYTES
        assert cluster.take_worker_report()["started_attempt_count"] == WORKER_COUNT + 1
        assert cluster.get_metrics()["lost_workers_total"] == 0
        cluster.run("cancel", job_id)
        cluster.wait_for_job(job_id, "cancelled")
