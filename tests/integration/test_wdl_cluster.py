"""WDL workflows with images, URLs and lost workers."""

import json
import subprocess
from pathlib import Path

import test_containers
from container_images import create_image_directory
from example_runner import generate_data
from harness import BINARY, delete_test_files, make_wait_command, wait_until
from test_example import example  # noqa: F401
from test_wdl import run_wdl, run_workflow

launcher, registry = test_containers.launcher, test_containers.registry


def test_calls_run_in_images_without_python(tmp_path, launcher, registry):
    registry.push_image("1", create_image_directory(tmp_path / "pulled", "pulled"))
    create_image_directory(tmp_path / "image", "local")
    (tmp_path / "data.txt").write_text("data\n")
    text = """version 1.1
        task t {
          input { String image  Array[File] files  String target = "$PWD/real" }
          command <<<
            while read -r path; do cat "$path"; done < ~{write_lines(files)} > real
            cat /label >> real; ln -s ~{target} link.txt
            echo late > >(sleep 0.1; cat > late)
            sleep 1000 > /dev/null 2>&1 &
            echo message >&2; exit 3
          >>>
          output {
            Array[File] out = glob("*.txt")
            Array[String] lines = flatten([read_lines(out[0]), [read_string("late"), read_string(stderr())]])
          }
          runtime { container: image  returnCodes: 3 }
        }
        workflow main {
          input { String image }
          call t { input: image, files = ["data.txt"] }
          call t as u { input: image = "./image", files = t.out }
          output { Array[String] lines = u.lines }
        }"""
    # The launcher sets a PATH of its own.
    launcher = [*launcher, "sh", "-c", f'PATH={BINARY.parent}:$PATH exec "$@"', "sh"]
    inputs = {"main.image": registry.url.removeprefix("docker://") + ":1"}
    outputs = run_workflow(tmp_path, text, inputs, launcher=launcher)
    assert outputs == {"main.lines": ["data", "pulled", "local", "late", "message"]}
    inputs["main.u.target"] = "/bin/bash"
    error = run_workflow(tmp_path, text, inputs, "--resume", launcher=launcher, exit_code=1)
    assert "call main.u: output out: " in error and "leads out of the call's directory" in error


def test_paths_of_an_image_are_not_those_of_the_worker(tmp_path, launcher):
    create_image_directory(tmp_path / "image", "local")
    text = """version 1.1
        task t {
          input { String pattern }
          File label = "/label"
          command <<< cat ~{label} > label.txt; ln -s /tmp link >>>
          output { String text = read_string(glob(pattern)[0]) }
          runtime { container: "./image" }
        }"""
    launcher = [*launcher, "sh", "-c", f'PATH={BINARY.parent}:$PATH exec "$@"', "sh"]
    assert run_workflow(tmp_path, text, {"t.pattern": "*.txt"}, launcher=launcher) == {"t.text": "local"}
    error = run_workflow(tmp_path, text, {"t.pattern": "link/*.none"}, "--resume", launcher=launcher, exit_code=1)
    assert "path='link' leads out of the call's directory" in error


def test_run_time_scatter_changes_its_inputs_in_an_image(tmp_path, launcher):
    create_image_directory(tmp_path / "image", "local", ["mv", "tar", "wc", "head"])
    text = """version 1.0
        task split {
          command <<< for name in a "b c" shared; do head -c 2000000 /dev/zero > "$name.bin"; done >>>
          output { Array[File] parts = glob("[ab]*.bin")  File shared = "shared.bin" }
          runtime { docker: "./image" }
        }
        task change {
          input { File part  File shared  String path }
          command <<<
            set -e
            cat "~{path}" | wc -c; tar -cf - "~{part}" 2> /dev/null | tar -xOf - | wc -c
            echo index > "~{part}.idx"; mv "~{part}" moved
            echo >> ~{shared}
            wc -c < ~{shared}
          >>>
          output { Array[Int] sizes = read_lines(stdout())  File moved = "moved"  File index = part + ".idx" }
          runtime { docker: "./image" }
        }
        workflow main {
          call split
          scatter (part in split.parts) {
            call change { input: part = part, path = part, shared = split.shared }
          }
          output { Array[Array[Int]] sizes = change.sizes  Array[File] files = flatten([change.moved, change.index]) }
        }"""
    launcher = [*launcher, "sh", "-c", f'PATH={BINARY.parent}:$PATH exec "$@"', "sh"]
    outputs = run_workflow(tmp_path, text, {}, "--max-scatter", "3", launcher=launcher)
    assert [Path(path).stat().st_size for path in outputs["main.files"]] == [2_000_000, 2_000_000, 6, 6]
    assert outputs["main.sizes"] == [[2_000_000, 2_000_000, 2_000_001]] * 2


def test_documents_and_sheets_come_from_urls(bucket, tmp_path):
    web_url = bucket.allow_anonymous_reads()
    bucket.put_object("wdl/library.wdl", 'version 1.1\nimport "../structs.wdl"')
    bucket.put_object("structs.wdl", "version 1.1\nstruct Row { File path }")
    bucket.put_object("a b.txt", "four")
    bucket.put_object("sheet", f"{bucket.url}/a b.txt\n")
    text = f"""version 1.1
        import "{web_url}/wdl/library.wdl"
        task t {{ input {{ Row row }} command <<< cat '~{{row.path}}' >>> output {{ File out = stdout() }} }}
        workflow main {{
          input {{ File sheet }}
          scatter (path in read_lines(sheet)) {{
            if (size(path) == 4) {{ call t {{ input: row = Row {{ path: path }} }} }}
          }}
          output {{
            File list = write_lines(select_all(t.out))
            File same = sheet
            String text = read_string(select_first(t.out))
          }}
        }}"""
    (tmp_path / "main.wdl").write_text(text)
    (tmp_path / "inputs.json").write_text(json.dumps({"main.sheet": f"{bucket.url}/sheet"}))
    run_wdl(tmp_path, "run", "main.wdl", "--inputs", "inputs.json", "--results", f"{bucket.url}/out/", "--local", "1")
    outputs = json.loads(bucket.get_object("out/outputs.json"))
    assert (outputs["main.same"], outputs["main.text"]) == (f"{bucket.url}/sheet", "four")
    url = bucket.get_object(outputs["main.list"].removeprefix(f"{bucket.url}/")).decode().strip()
    assert bucket.get_object(url.removeprefix(f"{bucket.url}/")) == b"four"
    (tmp_path / "main.wdl").write_text(text.replace("<<< cat", "<<< exit 1; cat"))
    arguments = ["main.wdl", "--inputs", "inputs.json", "--results", f"{bucket.url}/out", "--local", "1", "--resume"]
    run_wdl(tmp_path, "run", *arguments, exit_code=1)
    assert not bucket.list_keys("out/outputs.json")


def test_example_survives_lost_workers_and_resumes_in_a_bucket(bucket, start_cluster, example: Path):  # noqa: F811
    cluster = start_cluster(cpus=4)
    inputs = json.loads((example / "inputs.json").read_text().replace('"data/', f'"{bucket.url}/data/'))
    # The merges wait, so that the workers die while they hold the only copies of aligned chunks.
    text = (example / "workflow.wdl").read_text()
    wait_command = make_wait_command(example / "release")
    (example / "workflow.wdl").write_text(text.replace("samtools merge", f"{wait_command}; samtools merge"))

    def submit_workflow() -> int:
        for path in (example / "data").iterdir():
            bucket.put_object(f"data/{path.name}", path.read_bytes())
        (example / "inputs.json").write_text(json.dumps(inputs))
        arguments = ["workflow.wdl", "--inputs", "inputs.json", "--results", f"{bucket.url}/out", "--max-scatter", "6"]
        return int(run_wdl(example, "submit", *arguments, "--resume", environment=cluster.environment).stdout)

    def check_calls(job_id: int) -> None:
        cluster.run("wait", job_id)
        outputs = json.loads(bucket.get_object("out/outputs.json"))
        assert outputs["variant_calling.pair_counts"][3] == 600 and outputs["variant_calling.bams"][3] is None
        vcf = bucket.get_object(outputs["variant_calling.vcf"].removeprefix(f"{bucket.url}/"))
        query = ["bcftools", "query", "-i", 'GT="alt"', "-f", r"[%CHROM\t%POS\t%REF\t%ALT\t%SAMPLE\t%GT\n]"]
        called = subprocess.check_output(query, input=vcf).decode().splitlines()
        assert sorted(called) == sorted((example / "data/planted.tsv").read_text().splitlines())

    def can_uploads_survive(worker_name: str) -> bool:
        """Nothing can recompute them, and the second copy that a loss has taken returns only after a moment."""
        survivors = {name for name, worker in cluster.workers.items() if worker.process.poll() is None} - {worker_name}
        uploads = cluster.get_json("objects", job_id, "--prefix=files/messages/")
        assert uploads
        return all(upload["stored_url"] or survivors.intersection(upload["holders"]) for upload in uploads)

    job_id = submit_workflow()
    wait_until(lambda: len(cluster.get_json("tasks", job_id, "--state=running", "--prefix=variant_calling.merge")) == 3)
    # The successor of an interrupted export would wait for a lease.
    wait_until(lambda: len(bucket.list_keys("out/variant_calling.align_chunk/")) == 12)
    for worker in list(cluster.workers.values()):
        wait_until(lambda name=worker.name: can_uploads_survive(name), f"the uploads have a copy beside {worker.name}")
        worker.kill()
        delete_test_files(worker.directory)
        cluster.start_worker(cpus=4)
    (example / "release").touch()
    check_calls(job_id)
    assert cluster.get_status(job_id)["rerun_count"] > 0

    with (example / "samples.csv").open("a") as sheet:
        sheet.write("S4,L001\n")
    generate_data(example)
    inputs["variant_calling.samples"].append({"name": "S4", "reads": [f"{bucket.url}/data/S4_L001.fq.gz"]})
    check_calls(job_id := submit_workflow())
    tasks = cluster.get_tasks(job_id)
    names = {name.partition(".")[2] for name in tasks if tasks[name]["attempt_count"] and name.startswith("variant_")}
    sample_steps = ("count_pairs", "if-split_reads", "split_reads", "scatter-align_chunk", "merge_bams")
    assert names == {
        *("index_reference", "concatenate_calls", "workflow-outputs"),
        *(f"{step}/shard-4" for step in sample_steps),
        *(f"{step}/shard-{index}" for step in ("align_chunk/shard-4", "call_variants") for index in range(3)),
    }
