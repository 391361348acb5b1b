"""A sheet is refused if a key of its title block equals a column's name, although an empty row ends that block.

With --control, the key is "Tissue" instead of "Sample".

Duration: 1 s
"""

from scenario import IS_CONTROL, run_scenario


def show_bug(cluster):
    title = f"Project,Cohort\n{'Tissue' if IS_CONTROL else 'Sample'},Blood\nDate,May\n\n"
    (cluster.directory / "samples.csv").write_text(f"{title}sample,fastq,sex\nA,a.fq,F\n")
    job_file = cluster.directory / "job.toml"
    job_file.write_text('tables = "samples.csv"\ntasks.call = {for = "sample", command = "echo $fastq"}\n')
    process = cluster.run("validate", job_file, exit_code=None)
    if process.returncode != 0:
        assert "second header" in process.stderr, process.stderr
        return process.stderr.strip()


run_scenario(show_bug)
