#!/usr/bin/env bash
# Runs the variant-calling example on a temporary local cluster and compares its calls with the planted variants.
#
# Usage: run_demo.sh [DIRECTORY]
# The job, its data and its results go into DIRECTORY (default: a new temporary directory). A second run in the same
# DIRECTORY keeps its samples.csv and resumes. HANDOFF_BINARY names the program (default: handoff on PATH).
# Needs python3, bwa, samtools and bcftools.
set -euo pipefail

example_directory=$(dirname "$(realpath "$0")")
handoff=${HANDOFF_BINARY:-handoff}
for program in "$handoff" python3 bwa samtools bcftools; do
  command -v "$program" > /dev/null || { echo "run_demo.sh: $program is not installed" >&2; exit 1; }
done
directory=${1:-$(mktemp -d -t handoff-demo-XXXXXX)}

mkdir -p "$directory"
for name in job.toml samples.csv; do
  [[ -e "$directory/$name" ]] || cp "$example_directory/$name" "$directory/"
done
echo "Simulating reads in $directory/data"
python3 "$example_directory/generate_data.py" "$directory"
"$handoff" run "$directory/job.toml" --results "$directory/results" --local 4 --resume

echo
for gate_directory in "$directory"/results/gate/*; do
  [[ -e "$gate_directory/pass" ]] ||
    echo "Rejected sample ${gate_directory##*/}, which has $(< "$gate_directory/pair_count") read pairs."
done

calls=$directory/results/concat/cohort.vcf.gz
echo
echo "First calls in $calls:"
bcftools query -f '%CHROM:%POS %REF>%ALT[\t%SAMPLE=%GT]\n' "$calls" | sed -n 1,8p
bcftools query -i 'GT="alt"' -f '[%CHROM\t%POS\t%REF\t%ALT\t%SAMPLE\t%GT\n]' "$calls" > "$directory/called.tsv"
planted_count=$(wc -l < "$directory/data/planted.tsv")
found_count=$(grep -c -x -F -f "$directory/data/planted.tsv" "$directory/called.tsv" || true)
echo
echo "Found $found_count of $planted_count planted genotypes, in $(wc -l < "$directory/called.tsv") calls."
[[ $found_count -eq $planted_count ]]
