# A document from a URL kept its carriage returns

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** Commands created files such as `first.bed\r`.
- **Cause:** Only a local read translated line ends.
- **Fix:** Both read bytes, which one decoder turns into text.
- **Tests:** `test_document_from_url_loses_its_carriage_returns` in `test_wdl_values.py`.
- **Cost:** None that we know of.
