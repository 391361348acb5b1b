# A path beside a call's output was never uploaded

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `Alignment { bam: align.bam, reference: bundle + "/genome.fa" }` failed its call after the upstream calls had run.
- **Cause:** Sources were found only among values that were `File`s before the run.
- **Fix:** `sources.py` follows the expected type down the expression, and evaluates the constant parts that may become `File`s. Those that exist are uploaded.
- **Rejected:** Uploading every constant `String` that names a file: a sample's name or a URL in a label would become an input.
- **Tests:** `test_string_beside_a_call_output_becomes_a_file` in `test_wdl_files.py`.
- **Cost:** A fallback is uploaded even if it is not chosen.
