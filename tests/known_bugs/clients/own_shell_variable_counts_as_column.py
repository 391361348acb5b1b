"""A job is refused for using column `lane`, although its script assigns `lane` before every expansion.

With --control, the loop has no IFS.
"""

from harness import IS_CONTROL, Cluster, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.merge]
for = ["sample"]
command = '''
COMMAND
'''
"""
COMMANDS = [
    "echo 1 2 | while IFS=' ' read -r lane rest; do echo $lane; done",
    "echo '1;2' | while IFS=';' read -r lane rest; do echo $lane; done",
    "echo '1|2' | while IFS='|' read -r lane rest; do echo $lane; done",
    "time for lane in 1 2; do echo $lane; done",
    "time while read -r lane; do echo $lane; done <<< 1",
    "function list_lanes { for lane in 1 2; do echo $lane; done; }; list_lanes",
    "(for lane in 1 2; do case $lane in 1) echo $lane;; esac; done) > list",
    "bash -c 'for lane in 1 2; do echo '\"$sample\"' $lane; done'",
    "cat > note <<END-OF-NOTE\ntext\nEND-OF-NOTE\nlane=1; echo $lane",
    "echo 1 2 | awk '{ for (lane=1; lane<=NF; lane++) print $lane }'",
]


def show_bug():
    refused_commands = []
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("samples.csv", "sample,lane\nA,L1\nA,L2\n")
        for command in ["echo 1 2 | while read -r lane rest; do echo $lane; done"] if IS_CONTROL else COMMANDS:
            cluster.write_file("job.toml", JOB.replace("COMMAND", command))
            if cluster.run_command("run", "job.toml").returncode != 0:
                refused_commands.append(command)
    if refused_commands:
        return f"these commands are refused: {refused_commands}"


run_scenario(show_bug)
