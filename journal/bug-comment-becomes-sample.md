# A comment or a Markdown rule became a sample

- **Found by:** A tester (a model), as a lead.
- **Symptom:** In a list without a header, an indented comment, one that a spreadsheet had quoted, and the `---` row of a Markdown table got tasks.
- **Cause:** Comments were recognized before parsing, by the first byte of the line. Nothing knew the rule.
- **Fix:** Such a line with `# ` or `##` is a comment. Any other row whose first cell starts with `#` is refused, by the function that sheets with
  a header use. A row that has only rules is ignored in every sheet.
- **Tests:** `SheetReadingTest.CommentOrMarkdownRuleIsNoSample`.
- **Cost:** None measured.
