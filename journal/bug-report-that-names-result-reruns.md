# Open: a report that names its ancestor's result reruns in every resume

**Found by** a tester (a model); 0.4.0 does not compare that path. `report` reads an intermediate output of `align` and has the path of `align`'s result in its command. With `--rerun-env PATH`, each resume runs both (`report_that_names_result_reruns_forever`).

**Cause.** The rerun of `report` needs `align`, whose new delivery changes the path again.

**Why it is open.** No fix was tried. Exempting descendants would keep a stale result: a task does not wait for the delivery of its ancestor's result, so one that opens the path may have read the previous file. The client cannot tell that from a command that only prints the path.

**Workaround.** Pass `--ignore-env PATH` if the command only prints the path. If it reads the file, declare it in `inputs`.
