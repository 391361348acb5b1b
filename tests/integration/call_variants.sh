#!/usr/bin/env bash
# Computes what examples/variant_calling/job.toml does, without handoff.
#
# Usage: call_variants.sh EXAMPLE_DIRECTORY
# Writes cohort.vcf.gz and its intermediate files to the working directory.
set -euo pipefail

example_directory=$1
regions=(chr20 chr21 chr22)
reference=in/index/ref.fa # The header of the calls has this path.
mkdir -p in/index
cp "$example_directory/data/ref.fa" "$reference"
samtools faidx "$reference"
bwa index -p ref "$reference"

for sample in $(tail -n +2 "$example_directory/samples.csv" | cut -d , -f 1 | uniq); do
  lane_paths=("$example_directory/data/${sample}"_*.fq.gz)
  (($(zcat "${lane_paths[@]}" | wc -l) >= 8 * 3000)) || continue
  mkdir "$sample"
  for path in "${lane_paths[@]}"; do
    lane=$(basename "${path##*_}" .fq.gz)
    zcat "$path" | split --lines $((8 * 4000)) --additional-suffix .fq - "$sample/$lane."
    for chunk in "$sample/$lane".*.fq; do
      bwa mem -p -K 10000000 -R "@RG\tID:$sample.$lane\tSM:$sample" ref "$chunk" | samtools sort --no-PG -o sorted.bam
      samtools index sorted.bam
      for region in "${regions[@]}"; do samtools view --no-PG -b -o "$chunk.$region.bam" sorted.bam "$region"; done
    done
  done
  for region in "${regions[@]}"; do
    samtools merge --no-PG -c -p --reference "$reference" -O cram -o "$sample/merged-$region.cram" \
      "$sample"/*.fq."$region".bam
    echo "$sample/merged-$region.cram" >> "$region.txt"
  done
done

for region in "${regions[@]}"; do
  bcftools mpileup --no-version -f "$reference" -b "$region.txt" -O u |
    bcftools call --no-version -m -v -O z -o "$region.vcf.gz"
done
bcftools concat --no-version -O z -o cohort.vcf.gz "${regions[@]/%/.vcf.gz}"
