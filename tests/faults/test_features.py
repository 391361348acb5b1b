"""Shows that each feature counts only on its evidence, and only during a fault."""

import pytest
from features import FINDERS, count_features
from history_script import Script


def plant_broadcast(script, producer_sent_bytes=2_000_000):
    for worker, start in (("w1", 11), ("w2", 14), ("w3", 14), ("w4", 14)):
        script.add_scan(worker, start - 1, {})
        script.add_replica("a/x", worker, start, 32, size=1_500_000)
    script.add_scan("w1", 14, {}, sent_bytes=producer_sent_bytes)


def plant_prefetch(script, start=15):
    script.tasks["b"]["inputs"] = []
    script.tasks["c"]["inputs"].append("a/x")
    script.add_replica("a/x", "w3", start, 102)


def plant_restored_copy(script, lost_worker="w1"):
    script.add_replica("files/f", "w1", 5, 150)
    script.add_replica("files/f", "w2", 60, 150)
    script.add_fault(f"kill {lost_worker} 45 inf")


def plant_eviction(script, used_bytes=900):
    script.add_replica("b/x", "w2", 31, 102)
    script.add_replica("b/x", "w1", 35, 60)
    script.add_scan("w1", 59, {"1": used_bytes})


def plant_cache_copy(script, suffix=".cache"):
    return script.add_replica("a/x", "w2", 15, 32, suffix=suffix)


def plant_promoted_copy(script, sync_time=18):
    script.add_scan("w2", sync_time, {}, added={f"{plant_cache_copy(script)}.synced": ""})


def plant_early_recomputation(script, start=48):
    script.add_fault("partition w2 40 60")
    script.add_attempt("b", 2, "w1", start, version=1)


def plant_drain(script, copy_time=42):
    script.add_fault("drain w2 40 45")
    script.add_replica("b/x", "w2", 31, 44)
    script.add_replica("b/x", "w3", copy_time, 102)


def plant_interrupted_resume(script, state="cancelled"):
    script.add_resume(1, [], "a")["state"] = state
    script.add_resume(2, [], "abc")


def plant_upload(script, tasks="c"):
    script.outcome["results"].append(script.result | {"name": "b/x"})
    script.add_resume(1, [], tasks)
    script.add_replica("b/x", "w1", 220, 225, job=2)


# For each feature: a function that plants it, and an argument that makes it plant a near miss.
CASES = {
    "relayed_broadcast": (plant_broadcast, 4_500_000),
    "prefetch": (plant_prefetch, 35),
    "second_copy": (lambda script, start=102: script.add_replica("b/x", "w1", start, 103), 35),
    "restored_copy": (plant_restored_copy, "w3"),
    "eviction": (plant_eviction, 100),
    "cache_copy": (plant_cache_copy, ""),
    "promoted_copy": (plant_promoted_copy, 40),
    "early_recomputation": (plant_early_recomputation, 53),
    "drain_move": (plant_drain, 35),
    "directory_file": (lambda script, name="files/f.d": script.tasks["b"]["inputs"].append(name), "files/f"),
    "directory_output": (lambda script, name="a/y.d": script.tasks["b"]["inputs"].append(name), "a/y"),
    "directory_result": (lambda script, name="y.d": script.tasks["c"]["results"].append(name), "y"),
    "resume_missing": (lambda script, count=0: script.add_resume(1, [script.result] * count, "abc"), 1),
    "resume_corrupt": (lambda script, text="x": script.add_resume(1, [script.result | {"errors": text}], "abc"), ""),
    "resume_outdated": (lambda script, lineage="new": script.add_resume(1, [script.result], "abc", lineage), ""),
    "resume_interrupted": (plant_interrupted_resume, "failed"),
    "resume_upload": (plant_upload, "abc"),
}


@pytest.mark.parametrize("feature", FINDERS)
@pytest.mark.parametrize("has_evidence", [False, True])
def test_feature_needs_its_evidence(tmp_path, feature, has_evidence):
    script, (plant_feature, other_argument) = Script(tmp_path), CASES[feature]
    script.add_fault("slow w3 0 300")
    plant_feature(script) if has_evidence else plant_feature(script, other_argument)
    assert (count_features(script.load_history())[feature] > 0) == has_evidence


@pytest.mark.parametrize("fault", ["", "slow w3 280 290", "drain w3 0 300", "destroy w4 -100 inf"])
def test_feature_needs_an_active_fault(tmp_path, fault):
    script = Script(tmp_path)
    script.add_fault(fault)
    plant_eviction(script)
    assert count_features(script.load_history())["eviction"] == 0
    assert script.find_violations(["features"]) == {"unused_feature", "incomplete_history"}
    for time in (0, 1):
        script.add_record("traffic", time, received_bytes=time)
    assert script.find_violations(["features"]) == {"unused_feature"}


def test_reset_of_a_byte_counter_shows_no_relay(tmp_path):
    script = Script(tmp_path)
    script.add_fault("slow w3 0 300")
    script.add_scan("w1", 10.95, {}, sent_bytes=9_000_000)
    plant_broadcast(script)
    assert count_features(script.load_history())["relayed_broadcast"] == 0
