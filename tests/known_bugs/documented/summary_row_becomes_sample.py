"""A summary row becomes a sample if a row number precedes its `Total`, or if it is spelled `Sub-total`.

With --control, the rows start with `Total` and `Subtotal`.
"""

from scenario import IS_CONTROL, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.count]
for = ["sample"]
command = 'echo "$sample"'
"""
NUMBERED_SHEET = "number,sample,reads\n1,S1,100\n2,S2,200\n"
PLAIN_SHEET = "sample,reads\nS1,100\nS2,200\n"


def show_bug(cluster):
    summary_rows = (",Total,300", "Subtotal,300") if IS_CONTROL else ("3,Total,300", "Sub-total,300")
    accepted_rows = []
    for sheet, row in zip((NUMBERED_SHEET, PLAIN_SHEET), summary_rows, strict=True):
        (cluster.directory / "samples.csv").write_text(f"{sheet}{row}\n")
        if cluster.run("validate", cluster.write_job(JOB), exit_code=None).returncode == 0:
            accepted_rows.append(row)
    return accepted_rows and f"these rows became samples: {accepted_rows}"


run_scenario(show_bug)
