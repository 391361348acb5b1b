"""The Debian package, `cmake --install` and a fresh clone, used outside the checkout. Run by `make test-package`."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BINARY, REPOSITORY

# Nothing of the checkout may be found through the environment.
ENVIRONMENT = {key: value for key, value in os.environ.items() if not key.startswith(("HANDOFF_", "PYTHON", "MAKE"))}
DEMO_SUCCESS = re.compile(r"Found (\d+) of \1 planted genotypes")


def run_command(*command, directory, **variables):
    result = subprocess.run(command, cwd=directory, env={**ENVIRONMENT, **variables}, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[-5000:] + result.stderr[-5000:]
    return result.stdout + result.stderr


def check_python_client(python, directory, **variables):
    """Runs the example of the Python client's manual."""
    (example,) = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python.md").read_text(), re.DOTALL)
    assert "finished 3" in run_command(python, "-c", example, directory=directory, **variables)


def run_dpkg(root, *arguments):
    options = [f"--instdir={root}", f"--admindir={root.parent}/dpkg", f"--log={root.parent}/dpkg.log"]
    options += ["--force-script-chrootless", "--force-not-root", "--force-bad-path"]
    run_command("dpkg", *options, *arguments, directory=root.parent)


def install_package(root):
    root.mkdir(exist_ok=True)
    (root.parent / "dpkg").mkdir(exist_ok=True)
    run_dpkg(root, "--install", max((BINARY.parent / "package").glob("handoff_*.deb"), key=os.path.getmtime))


@pytest.fixture(params=["package", "cmake-install"])
def prefix(request, tmp_path):
    root = tmp_path / "root"
    if request.param == "package":
        install_package(root)
    else:
        run_command("cmake", "--install", BINARY.parent, "--prefix", root / "usr", "--strip", directory=tmp_path)
    return root / "usr"


def test_installation_runs_example_and_python_client(prefix, tmp_path):
    assert "statically linked" in run_command("file", prefix / "bin/handoff", directory=tmp_path)
    path = f"{prefix}/bin:/usr/bin:/bin"
    demo = prefix / "share/handoff/examples/variant_calling/run_demo.sh"
    assert DEMO_SUCCESS.search(run_command(demo, tmp_path / "demo", directory=tmp_path, PATH=path))
    check_python_client(sys.executable, tmp_path, PATH=path, PYTHONPATH=f"{prefix}/lib/python3/dist-packages")
    miniwdl = Path(os.environ.get("HANDOFF_TEST_MINIWDL") or REPOSITORY / "build-miniwdl").absolute()
    (tmp_path / "t.wdl").write_text("version 1.1\ntask t { command <<< >>> output { Int n = 7 } }")
    arguments = ["run", "t.wdl", "--results", "wdl-results", "--local", "1"]
    run_command(prefix / "bin/handoff-wdl", *arguments, directory=tmp_path, PATH=f"{miniwdl}/bin:{path}")
    assert '"t.n": 7' in (tmp_path / "wdl-results/outputs.json").read_text()


def test_notices_cover_every_library_of_the_program(prefix, tmp_path):
    notices = (prefix / "share/doc/handoff/NOTICES").read_text()
    assert run_command(prefix / "bin/handoff", "--notices", directory=tmp_path).strip() == notices.strip()
    # The archives of the link command, and the headers that the compiler has read for its objects.
    commands = run_command("ninja", "-t", "commands", "handoff", directory=BINARY.parent)
    headers = run_command("ninja", "-t", "deps", *re.findall(r" -o (\S+\.o) ", commands), directory=BINARY.parent)
    paths = {*re.findall(r" (/usr/\S+\.a)\b", commands), *re.findall(r" (/usr/include/\S+)", headers)}
    owners = run_command("dpkg-query", "--search", *{os.path.realpath(path) for path in paths}, directory=tmp_path)
    packages = {line.partition(":")[0] for line in owners.splitlines()} - {"linux-libc-dev"}  # System call definitions.
    assert {"libssl-dev", "libasio-dev", "libc6-dev"} <= packages
    for package in packages:
        assert Path("/usr/share/doc", package, "copyright").read_text().strip() in notices, package
    for license_name in ("Apache-2.0", "LGPL-2.1", "GPL-3"):
        assert Path("/usr/share/common-licenses", license_name).read_text() in notices


def test_systemd_accepts_units(prefix, tmp_path):
    units = sorted((prefix / "lib/systemd/system").glob("handoff-*.service"))
    assert len(units) == 2
    for unit in units:
        # systemd looks for the program in the machine's own directories.
        unit.write_text(unit.read_text().replace("ExecStart=handoff", f"ExecStart={prefix}/bin/handoff"))
    assert "handoff" not in run_command("systemd-analyze", "verify", *units, directory=tmp_path)
    (prefix.parent / "etc").mkdir()
    run_command("systemd-sysusers", "--dry-run", f"--root={prefix.parent}", "handoff.conf", directory=tmp_path)


def test_home_of_tasks_is_a_directory_that_systemd_creates_for_the_worker():
    unit = (REPOSITORY / "packaging/systemd/handoff-worker.service").read_text()
    [home] = re.findall(r"^Environment=HOME=/var/lib/(.*)", unit, re.MULTILINE)
    assert home in re.search(r"^StateDirectory=(.*)", unit, re.MULTILINE)[1].split()


@pytest.mark.parametrize(
    ("mount_point", "options", "has_identity", "exit_code"),
    [
        ("scratch", "nofail", False, 1),
        ("scratch/handoff", "defaults", False, 1),
        ("scratch", "nofail", True, 0),
        ("scratch", "noauto", False, 0),
        ("scr", "nofail", False, 0),
    ],
)
def test_worker_service_awaits_its_disk(tmp_path, mount_point, options, has_identity, exit_code):
    unit = (REPOSITORY / "packaging/systemd/handoff-worker.service").read_text().replace("\\\n", " ")
    [script] = re.findall(r"^ExecStartPre=sh -c '(.*)'$", unit, re.MULTILINE)
    directory = tmp_path.resolve() / "scratch/handoff"
    directory.mkdir(parents=True)
    if has_identity:
        (directory / "identity").touch()
    fstab = tmp_path / "fstab"
    fstab.write_text(f"/dev/a / ext4 defaults 0 1\n/dev/b {tmp_path.resolve() / mount_point} ext4 {options} 0 2\n")
    environment = {**ENVIRONMENT, "LIBMOUNT_FSTAB": str(fstab), "HANDOFF_WORKER_DIRECTORY": str(directory)}
    result = subprocess.run(["sh", "-c", script.replace("$$", "$")], env=environment, capture_output=True, text=True)
    assert (result.returncode, "is not mounted" in result.stderr) == (exit_code, exit_code == 1)


def test_systemd_waits_for_the_default_drain():
    unit = (REPOSITORY / "packaging/systemd/handoff-worker.service").read_text()
    usage = run_command(BINARY, "worker", "--help", directory=REPOSITORY)
    minutes, seconds = re.search(r"--drain-timeout DURATION=(?:(\d+)m)?(\d+)s", usage).groups(default=0)
    drain_seconds = 60 * int(minutes) + int(seconds)
    assert int(re.search(r"^TimeoutStopSec=(\d+)$", unit, re.MULTILINE)[1]) >= 1.5 * drain_seconds


def test_upgrade_keeps_units_enabled_and_removal_disables_them(tmp_path):
    root = tmp_path / "root"
    install_package(root)
    run_command("systemctl", f"--root={root}", "enable", "handoff-scheduler", "handoff-worker", directory=tmp_path)
    enabled_units = root / "etc/systemd/system/multi-user.target.wants"
    install_package(root)
    assert len(list(enabled_units.glob("*"))) == 2
    assert list(root.rglob("runner.*.pyc"))
    run_dpkg(root, "--remove", "handoff")
    assert not (root / "usr/lib/python3/dist-packages/handoff").exists()
    assert list(enabled_units.glob("*")) == []


def test_clone_runs_example_and_installs_python_client(tmp_path):
    clone, environment = tmp_path / "clone", tmp_path / "venv"
    run_command("git", "clone", "--quiet", REPOSITORY.as_uri(), clone, directory=tmp_path)
    assert DEMO_SUCCESS.search(run_command("make", "demo", directory=clone, HANDOFF_SKIP_INSTALL="1"))
    run_command(sys.executable, "-m", "venv", "--system-site-packages", environment, directory=tmp_path)
    run_command(environment / "bin/pip", "install", "--no-index", "--no-build-isolation", "./python", directory=clone)
    check_python_client(environment / "bin/python", tmp_path, PATH=f"{clone}/build:/usr/bin:/bin")
