# `reproduce --compare` called changed inputs identical

- **Found by:** A tester (a model): `compare_ignores_external_input`.
- **Symptom:** "the inputs are identical", although an external input or the image had changed since the failed attempt.
- **Cause:** Only the checksums of the staged inputs were compared.
- **Fix:** The versions of the external inputs and of the image are compared with those in the attempt's report, which already had them.
- **Tests:** `test_changed_external_input_or_image_is_reported`.
- **Cost:** None.
