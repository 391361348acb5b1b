"""A command that sets a variable itself is refused if a column of that name has several values in the task.

It takes a quoted `let`. With --control, the column has another name.

Duration: 1 s
"""

from scenario import IS_CONTROL, run_scenario

COMMANDS = ['let "lane = 7"; echo $((lane * 2))']


def show_bug(cluster):
    (cluster.directory / "samples.csv").write_text(f"sample,{'run' if IS_CONTROL else 'lane'}\nA,1\nA,2\n")
    job_file = cluster.directory / "job.toml"
    refused_commands = []
    for command in COMMANDS:
        job_file.write_text(f"tables = 'samples.csv'\n[tasks.t]\nfor = 'sample'\ncommand = '{command}'\n")
        process = cluster.run("validate", job_file, exit_code=None)
        if process.returncode != 0:
            assert 'uses column "lane"' in process.stderr, process.stderr
            refused_commands.append(command)
    return refused_commands and f"refused: {refused_commands}"


run_scenario(show_bug)
