# A consumer read a download that had changed before its end

**Found by** a tester, which is a model, on 0.6.0. Another program changed bytes of a `.partial` file, and the consumer read them with exit code 0.

**Cause.** A download is hashed in memory. Its dirty pages counted as proof that they were the hashed ones, although its watch began only at the end.

**Fix.** Only a hash that was read from the file, with writers excluded, spares the first reader its own. A watch from the start was rejected on paper, because it also reports the download's own writes.

**Test.** `FirstReaderTest.DownloadThatWasChangedBeforeItsEndIsRejected`, which replaces the test that such a file is not hashed again.

**Cost.** One pass over each download that is read behind an overlay, at about [0.1 CPU seconds per GB](task-inputs.md#third-design-one-hash-each-time-that-a-byte-enters-memory).
