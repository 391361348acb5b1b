# A second, wider header dropped every sample above it

- **Found by:** A tester (a model): `second_header_drops_earlier_samples`.
- **Symptom:** After `cat batch1.csv batch2.csv`, where the second batch had one more column or another separator, the job
  had only the second batch and exited with 0.
- **Cause:** The reading with the first header was invalid, so the only valid one won. It took each earlier row for a title,
  because none had a cell for every column of the second header.
- **Fix:** A row that names a known column and has a row of its own below it is no title. Such a sheet is refused at the
  second header. A second tester showed that the first header may also start with `# `.
- **Tests:** `SheetReadingTest.SecondHeaderDoesNotTurnEarlierRowsIntoTitles`.
- **Cost:** A title of several rows is refused if one of them, other than the last, has a cell that equals a column's name.
  The message says to start those rows with `# `.
