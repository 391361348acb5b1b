"""Random graphs, edits and failures between runs of `--resume`.

Each output lists the executions that it descends from, as lines `TASK VERSION NONCE`. A nondeterministic task has a
new nonce in each execution. The results of a finished job must have today's versions and one nonce per task.
"""

import os
import random
import re

import pytest
from harness import read_tree

FIRST_SEED = int(os.environ.get("HANDOFF_RESUME_SEED", 0))
SEED_COUNT = int(os.environ.get("HANDOFF_RESUME_SEED_COUNT", 3))
TASK_COUNT = 8
STEP_COUNT = 12
OUTPUTS = ["x", "y"]


class RandomPipeline:
    def __init__(self, generator, directory):
        self.directory = directory
        self.versions = [0] * TASK_COUNT
        self.is_nondeterministic = [generator.random() < 0.3 for _ in range(TASK_COUNT)]
        self.producers = [
            generator.sample(range(task), min(task, generator.randint(1, 2))) for task in range(TASK_COUNT)
        ]
        self.results = [generator.sample(OUTPUTS, generator.choice([0, 0, 1, 2])) for _ in range(TASK_COUNT)]

    def get_failure_marker(self, task):
        return self.directory / f"fail-{task}"

    def make_task(self, task):
        nonce = "$HANDOFF_JOB_ID.$HANDOFF_ATTEMPT" if self.is_nondeterministic[task] else "0"
        return {
            "name": f"t{task}",
            "command": f"test ! -e {self.get_failure_marker(task)}; "
            f"(echo {task} {self.versions[task]} {nonce}; find -L in -type f -exec cat {{}} +) | "
            "sort -u | tee out/x > out/y",
            "inputs": [f"t{producer}/{OUTPUTS[(task + producer) % 2]}" for producer in self.producers[task]],
            "outputs": OUTPUTS,
            "results": self.results[task],
            "retries": 0,
            "array": f"t{task}",
        }

    def select_tasks(self, omitted_task):
        """Returns the tasks that do not descend from `omitted_task`, which may be None."""
        tasks = []
        for task in range(TASK_COUNT):
            if task != omitted_task and set(self.producers[task]) <= set(tasks):
                tasks.append(task)
        return tasks

    def check_results(self, tasks, results):
        texts = [(results / f"t{task}" / name).read_text() for task in tasks for name in self.results[task]]
        executions = {tuple(line.split()) for text in texts for line in text.splitlines()}
        assert all(int(version) == self.versions[int(task)] for task, version, _ in executions), executions
        assert len({task for task, _, _ in executions}) == len(executions), executions


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
@pytest.mark.parametrize("uses_only", [False, True])
def test_finished_resume_has_no_stale_or_mixed_result(cluster, results, seed, uses_only):
    generator = random.Random(seed)
    pipeline = RandomPipeline(generator, cluster.directory)
    for _ in range(STEP_COUNT):
        if generator.random() < 0.3:
            pipeline.versions[generator.randrange(TASK_COUNT)] ^= 1
        for path in sorted(results.glob("t*/*")):
            if generator.random() < 0.15:
                path.unlink() if generator.random() < 0.5 else path.write_text("0 9 edited\n")
        tasks = pipeline.select_tasks(generator.choice([None, generator.randrange(1, TASK_COUNT)]))
        job = cluster.write_job([pipeline.make_task(task) for task in tasks])
        arguments = ["run", job, "--results", results, "--resume"]
        if (
            uses_only
            and generator.random() < 0.6
            and (candidates := [task for task in tasks if pipeline.results[task]])
        ):
            selected_tasks = generator.choices(candidates, k=2)
            arguments += [f"--only=t{task}" for task in selected_tasks]
        else:
            selected_tasks = tasks
        if generator.random() < 0.3:
            marker = pipeline.get_failure_marker(generator.choice(tasks))
            marker.touch()
            cluster.run(*arguments, exit_code=None)
            marker.unlink()
            continue
        # Each failure reveals at least one nondeterministic task.
        for _ in range(TASK_COUNT + 1):
            process = cluster.run(*arguments, exit_code=None)
            while added_tasks := re.findall(r"--only=t(\d+)", process.stderr):
                selected_tasks += map(int, added_tasks)
                arguments += [f"--only=t{task}" for task in added_tasks]
                process = cluster.run(*arguments, exit_code=None)
            if process.returncode == 0:
                break
            assert "its outputs differ" in process.stderr
        assert process.returncode == 0
        pipeline.check_results(selected_tasks, results)
        assert " and 0 remain" in cluster.run(*arguments).stderr


SHEET_JOB = """
tables = [{ path = "samples.csv", values = { note = ["skip"] } }]
files = {script = "script.sh"}
env = {LEVEL = "@level"}

[tasks.align]
for = ["sample"]
columns = ["reads"]
outputs = ["o"]
retries = 0
# A literal lookup of an omitted column is refused, so the command computes the name.
command = 'test $reads != unreadable; prefix=no; echo $sample $reads $(printenv ${prefix}te || :) > out/o'

[tasks.check]
for = ["sample"]
inputs = ["align/o"]
columns = []
retries = 0
command = "grep -qv @pattern in/align/o"

[tasks.script]
for = ["sample"]
where = ["note!=skip"]
inputs = ["files/script"]
outputs = ["o"]
results = ["o"]
command = "sh in/files/script > out/o"

[tasks.variables]
for = ["sample"]
outputs = ["o"]
results = ["o"]
command = "env | grep -E '^(HANDOFF_TASK_|LEVEL|sample|reads|note|family)' | sort > out/o"

[tasks.cohort]
optional_inputs = ["family/o"]
outputs = ["o"]
results = ["o"]
command = 'cut -f 1 "$HANDOFF_INPUTS" | xargs cat > out/o'

[tasks.family]
for = ["family"]
inputs = ["align/o"]
outputs = ["o"]
results = ["o"]
command = 'cat "$HANDOFF_INPUTS" in/align/*/o > out/o'
"""


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_resume_has_the_verdict_and_results_of_a_fresh_run(cluster, results, tmp_path, seed):
    generator = random.Random(seed)
    choices = {
        "family": ["F1", "F2", "F3"],
        "reads": ["r1", "r2", "r1", "r2", "r3", "unreadable"],
        "note": ["", "late", "skip"],
        "level": ["1", "2"],
        "pattern": ["r3", "r4"],
        "script": ["echo $HANDOFF_TASK_INDEX $note", "echo $sample"],
    }
    settings = {"level": "1", "pattern": "r3", "script": choices["script"][0]}
    rows = [{"sample": f"S{index}", "family": "F1", "reads": "r1", "note": ""} for index in range(2)]
    for step in range(STEP_COUNT):
        for edit in generator.choices([*choices, "add", "add", "remove", "shuffle", "delete"], k=2):
            if edit in settings:
                settings[edit] = generator.choice(choices[edit])
            elif edit in choices:
                generator.choice(rows)[edit] = generator.choice(choices[edit])
            elif edit == "add":
                sample = f"S{step}-{len(rows)}-{generator.randrange(1000)}"
                rows.insert(0, {"sample": sample} | {key: generator.choice(choices[key]) for key in list(choices)[:3]})
            elif edit == "remove" and len(rows) > 1:
                rows.remove(max(rows, key=lambda row: row["reads"]))
            elif edit == "shuffle":
                generator.shuffle(rows)
            elif edit == "delete" and (paths := sorted(results.glob("[a-z]*/*/o"))):
                generator.choice(paths).unlink()
        lines = [rows[0].keys(), *(row.values() for row in rows)]
        (cluster.directory / "samples.csv").write_text("".join(",".join(cells) + "\n" for cells in lines))
        (cluster.directory / "script.sh").write_text(settings["script"])
        job = cluster.write_job(re.sub(r"@(\w+)", lambda match: settings[match[1]], SHEET_JOB))
        fresh_directory = tmp_path / f"fresh-{step}"
        expected_exit_code = cluster.run("run", job, "--results", fresh_directory, exit_code=None).returncode
        assert expected_exit_code in (0, 1)
        choice = "--rerun-env=HANDOFF_TASK_INDEX"  # The step `variables` reads it without naming it.
        cluster.run("run", job, "--results", results, "--resume", choice, exit_code=expected_exit_code)
        # Results of removed rows, and outdated ones of failed tasks, stay in the directory.
        assert read_tree(fresh_directory).items() <= read_tree(results).items()
        if expected_exit_code == 0:
            assert " and 0 remain" in cluster.run("run", job, "--results", results, "--resume").stderr


EXTERNAL_JOB = """
tables = ["samples.csv"]
external.reads = "{reads}"

[tasks.align]
inputs = ["external/reads"]
for = ["sample"]
outputs = ["o"]
rerun = "@rerun"
results = @results
command = 'cat "$reads" > out/o'

[tasks.call]
inputs = ["align/o"]
outputs = ["o"]
results = ["o"]
retries = 0
command = 'test ! -e @marker; cat in/align/*/o > out/o'
"""


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_resume_follows_replaced_external_files(cluster, results, tmp_path, seed):
    generator = random.Random(seed)
    marker = tmp_path / "fail"
    settings = {"rerun": generator.choice(["consistent", "equivalent"]), "results": '["o"]' if seed % 2 else "[]"}
    job = cluster.write_job(re.sub(r"@(\w+)", lambda match: settings.get(match[1], str(marker)), EXTERNAL_JOB))
    paths = [tmp_path / f"reads-{index}" for index in range(4)]
    for path in paths:
        path.write_text(path.name)
    for step in range(STEP_COUNT):
        if generator.random() < 0.5:
            # Some replacements restore an earlier size and time.
            path, version = generator.choice(paths), generator.randrange(3)
            path.write_text(f"{path.name}.{version}")
            os.utime(path, (version + 1, version + 1))
        used_paths = paths[: generator.choice([3, 4])]
        rows = "".join(f"S{index},{path}\n" for index, path in enumerate(used_paths))
        (cluster.directory / "samples.csv").write_text("sample,reads\n" + rows)
        arguments = ["run", job, "--results", results, "--resume", *generator.choice([[], ["--only=call"]])]
        if generator.random() < 0.3:
            marker.touch()
            cluster.run(*arguments, exit_code=None)
            marker.unlink()
            continue
        cluster.run(*arguments)
        assert (results / "call/o").read_text() == "".join(path.read_text() for path in used_paths), step
        assert " and 0 remain" in cluster.run(*arguments).stderr
