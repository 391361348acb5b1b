"""A double quote in ignored text refuses the sheet.

Promise: Comments, further columns of a BED file and the settings of an Illumina sheet are ignored.
Trigger: that text has a double quote. The sheet is refused, with a cause that is not true. With --control, the quotes
are removed.
"""

from job_helper import IS_CONTROL, create_directory, exit_with_verdict, run_handoff

JOB = 'tables = [TABLE]\n[tasks.step]\nfor = ["name"]\ncommand = "true"\n'
CASES = {
    "comment": ('"sheet"', '# Only the "good" samples\nname,sex\nS1,F\n'),
    "BED from gtf2bed": (
        '{ path = "sheet", columns = ["chrom", "start", "end", "name"] }',
        'chr1\t10\t90\tG1\t.\t+\thavana\tgene\t.\tgene_id "G1"; gene_name "A";\n',
    ),
    "Illumina header": ('"sheet"', '[Header],\nDescription,4" plate\n[Data],\nname,index\nS1,ACGT\n'),
}

problems = []
for label, (table, sheet) in CASES.items():
    files = {"job.toml": JOB.replace("TABLE", table), "sheet": sheet.replace('"', "") if IS_CONTROL else sheet}
    with create_directory(files) as directory:
        process = run_handoff(directory, "validate", "job.toml")
        if process.returncode != 0:
            problems.append(f"{label}: {process.stderr.strip()}")
exit_with_verdict(problems)
