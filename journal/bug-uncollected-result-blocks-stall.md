# An uncollected result blocked a job that fits

- **Found by:** A tester (a model).
- **Symptom:** A result of 2% of a disk kept another job from mirroring, and one of 2 bytes kept a task with a generous
  hint from starting.
- **Cause:** Both steps waited for a collector, although neither gives up protection.
- **Fix:** Mirroring waits only for results that exceed what it would release. Never waiting was tried first, and made
  a job mirror needlessly (simulator, `--hold --minimal-disks`, seed 317).
  A task starts with less than its hint if results take at most 1% of the largest
  disk, and no other unfinished job can release space.
- **Tests:** `test_job_mirrors_beside_an_uncollected_result`,
  `test_task_starts_with_less_than_its_hint_beside_a_tiny_result`.
- **Cost:** A job may mirror although a collector would have freed the space. Evictions of required copies still wait
  for the collector of larger results.
