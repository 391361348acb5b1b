"""A container has the files that the job names, whatever the site binds or purges."""

# ruff: noqa: F811

import subprocess

import pytest
from container_images import create_image_directory
from harness import BINARY, read_tree, wait_until
from test_background_processes import get_exit, make_tasks
from test_containers import APPTAINER, cluster, image, launcher, list_images, start_worker  # noqa: F401


def run_tasks(cluster, results, header, commands, exit_code=0, **keys):
    job = cluster.write_job([header, *make_tasks(commands, **keys)])
    cluster.run("run", job, "--results", results, exit_code=exit_code)
    return read_tree(results)


def write_files(directory, texts):
    for name, text in texts.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def test_parent_of_a_link_is_that_of_its_target(cluster, start_worker, launcher, image, tmp_path, results):
    write_files(tmp_path, {"v2/ref": "release ", "v2/pipeline/job": "", "ref": "other "})
    (tmp_path / "current").symlink_to("v2/pipeline")
    release_image = create_image_directory(tmp_path / "v2/image", "second")
    subprocess.run([*launcher, "apptainer", "--silent", "build", tmp_path / "v2/tools.sif", release_image], check=True)
    start_worker()
    external = {"a": f"{tmp_path}/current/../ref", "b": f"{tmp_path}/ref"}
    commands = {"t": "cat in/external/a in/external/b /label > out/x"}
    for name in ("image", "tools.sif"):
        header = {"container": f"{tmp_path}/current/../{name}", "external": external}
        outputs = run_tasks(cluster, results / name, header, commands, inputs=["external/a", "external/b"])
        assert outputs == {"t/x": "release other second\n"}


@pytest.mark.parametrize("variable", ["APPTAINER_BIND", "SINGULARITY_BINDPATH"])
def test_site_binds_yield_to_those_of_the_task(cluster, start_worker, launcher, image, tmp_path, results, variable):
    site = tmp_path / "site"
    texts = {"scratch/stale": "", "a/index": "a", "b/sub/index": "b", "tools/file": "site"}
    write_files(site, texts)
    binds = f"{site}/scratch:/tmp/:rw,{site}/scratch:/var/tmp,{site}/a,{site}/b/sub,{site}/tools:/tools:ro"
    launcher.append(f"{variable}={binds}")
    start_worker()
    command = """
        [ ! -e /tmp/stale ]; [ ! -e /var/tmp/stale ]; touch /tmp/f /var/tmp/g
        for path in a b/sub; do if echo new > in/external/$path/index; then exit 1; fi; done
        cat /tools/file > out/x
    """
    header = {"container": str(image), "external": {name: str(site / name) for name in "ab"}}
    assert run_tasks(cluster, results, header, {"t": command}, inputs=["external/a", "external/b"]) == {"t/x": "site"}
    job = cluster.write_job([header, *make_tasks({"t": command}, inputs=["external/a", "external/b"])])
    subprocess.run([*launcher, BINARY, "reproduce", job, "t", "--directory", tmp_path / "debug"], check=True)
    subprocess.run([*launcher, tmp_path / "debug/run"], check=True)
    assert read_tree(site) == texts


@pytest.mark.parametrize("target", ["/tmp", "/var/tmp", "{}", "{}/s b"])
def test_command_does_not_run_with_a_mount_that_its_wrapper_has_replaced(
    cluster, start_worker, image, tmp_path, results, target
):
    references = tmp_path / "references"
    write_files(references, {"s b/index": "original"})
    target = target.format(references)
    start_worker()
    source = references if target == str(references) else references / "s b"
    keys = {"container": str(image), "wrapper": ["env", f"APPTAINER_BIND={source}:{target}"], "inputs": ["external/r"]}
    commands = {"t": "echo new > 'in/external/r/s b/index' || true; touch /tmp/f /var/tmp/f out/x"}
    run_tasks(cluster, results, {"external": {"r": str(references)}}, commands, exit_code=1, **keys)
    assert f"has a mount at {target} that" in get_exit(cluster, "t")["message"]
    assert read_tree(references) == {"s b/index": "original"}


def test_temporary_directory_may_lie_in_an_external_input(cluster, start_worker, image, tmp_path, results):
    (tmp_path / "project/tmp").mkdir(parents=True)
    start_worker()
    header = {"container": str(image), "external": {"project": str(tmp_path / "project")}}
    keys = {"inputs": ["external/project"], "env": {"TMPDIR": str(tmp_path / "project/tmp")}}
    assert run_tasks(cluster, results, header, {"t": '[ -w "$TMPDIR" ]; touch out/x'}, **keys) == {"t/x": ""}


@pytest.mark.parametrize(
    ("path", "link_target"),
    [(None, None), ("var/tmp", "../tmp"), ("var/tmp", "/tmp"), ("tmp", "var/tmp"), ("tmp", "/var/tmp")],
)
def test_tmp_and_var_tmp_differ_unless_the_image_links_them(cluster, start_worker, image, results, path, link_target):
    if link_target:
        (image / path).rmdir()
        (image / path).symlink_to(link_target)
    start_worker()
    write = "echo a > /tmp/f; echo b > /var/tmp/f; "
    commands = {"tmp": write + "ln -s /tmp/f out/x", "var": write + "ln -s /var/tmp/f out/x"}
    outputs = run_tasks(cluster, results, {"container": str(image)}, commands)
    assert outputs == {"tmp/x": "b\n" if link_target else "a\n", "var/x": "b\n"}


def test_purged_image_is_unpacked_again(cluster, start_worker, launcher, image, tmp_path, results):
    write_files(image, {"etc/tool/settings": "configured"})
    subprocess.run([*launcher, "apptainer", "--silent", "build", tmp_path / "tools.sif", image], check=True)
    gates = tmp_path / "gates"
    gates.mkdir()
    launcher.append(f"APPTAINER_BIND={gates}:/gates")
    worker = start_worker()
    header = {"container": str(tmp_path / "tools.sif"), "external": {}}
    command = "cat /etc/tool/settings > out/x || true"

    def find_settings():
        (path,) = (worker.directory / "images").glob("*/etc/tool/settings")
        return path

    def check_job(name, unpack_count):
        assert run_tasks(cluster, results / name, header, {"t": command}) == {"t/x": "configured"}
        assert cluster.read_log("worker").count("unpacking container") == unpack_count

    check_job("first", 1)
    find_settings().parent.chmod(0o700)
    check_job("after-chmod", 1)
    find_settings().unlink()
    check_job("after-purge", 2)

    waiting_command = f"touch /gates/started; until [ -e /gates/purged ]; do sleep 0.02; done; {command}"
    job = cluster.write_job([header, *make_tasks({"t": waiting_command})])
    cluster.run("submit", job, "--results", results / "during-purge")
    wait_until((gates / "started").exists)
    find_settings().unlink()
    (gates / "purged").touch()
    cluster.run("wait", 4)
    assert read_tree(results / "during-purge") == {"t/x": "configured"}
    wait_until(lambda: len(list_images(worker)) == 1)


def test_image_with_an_overlay_partition_is_refused(cluster, start_worker, launcher, image, tmp_path, results):
    write_files(tmp_path, {"overlay/upper/label": "overlay"})
    mksquashfs = [APPTAINER.with_name("mksquashfs"), tmp_path / "overlay", tmp_path / "overlay.sqfs"]
    subprocess.run([*mksquashfs, "-quiet", "-processors", "1"], check=True)
    subprocess.run([*launcher, "apptainer", "--silent", "build", tmp_path / "tools.sif", image], check=True)
    options = ["--datatype=4", "--partfs=1", "--parttype=4", "--partarch=2", "--groupid=1"]
    subprocess.run([*launcher, "apptainer", "sif", "add", *options, tmp_path / "tools.sif", mksquashfs[2]], check=True)
    start_worker()
    run_tasks(cluster, results, {"container": str(tmp_path / "tools.sif")}, {"t": "cat /label > out/x"}, exit_code=1)
    assert "it has an overlay partition" in get_exit(cluster, "t")["message"]


def test_external_input_may_be_a_link_in_a_directory_that_the_site_binds(
    cluster, start_worker, launcher, image, tmp_path, results
):
    write_files(tmp_path, {"site/v2/ref": "a", "site/v3/ref": "b", "elsewhere/ref": "c"})
    for name, target in {"a": "v2", "b": tmp_path / "site/v3/ref", "c": tmp_path / "elsewhere"}.items():
        (tmp_path / "site" / name).symlink_to(target)
    launcher.append(f"APPTAINER_BIND={tmp_path}/site,{tmp_path}/site/v2")
    start_worker()
    header = {"container": str(image), "external": {name: str(tmp_path / "site" / name) for name in "abc"}}
    command = "cd in/external; if touch a/new || touch b; then exit 1; fi; cat a/ref b c/ref > ../../out/x"
    inputs = [f"external/{name}" for name in "abc"]
    assert run_tasks(cluster, results, header, {"t": command}, inputs=inputs) == {"t/x": "abc"}
