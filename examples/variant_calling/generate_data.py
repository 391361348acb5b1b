#!/usr/bin/env python3
"""Simulates a reference and reads with planted variants for DIRECTORY/samples.csv, into DIRECTORY/data.

Every file depends only on its own sample and lane, so a new row in the sheet changes no existing reads.
data/planted.tsv lists each variant that an accepted sample carries: region, position, reference, alternative, sample
and genotype.
"""

import argparse
import csv
import gzip
import random
from dataclasses import dataclass
from pathlib import Path

REGIONS = ("chr20", "chr21", "chr22")
REGION_LENGTH = 20_000
VARIANT_SPACING = 1_000
READ_LENGTH = 100
COVERAGE_PER_LANE = 30
OTHER_COVERAGES = {"S1_L002": 15, "S3_L001": 2}  # By SAMPLE_LANE.
REJECTED_SAMPLES = ("S3",)  # Its reads are too few for the gate of job.toml.
ERROR_RATE = 0.002
BASES = "ACGT"
COMPLEMENTS = str.maketrans(BASES, "TGCA")
GENOTYPES = ("0/0", "0/1", "1/1")  # By the number of alternative alleles.


@dataclass(frozen=True)
class Variant:
    region: str
    offset: int
    reference_base: str
    alternative_base: str

    def get_allele_count(self, sample: str) -> int:
        return random.Random(f"{sample} {self.region} {self.offset}").choice((0, 0, 1, 1, 2))


def draw_variants(reference: dict[str, str]) -> list[Variant]:
    generator = random.Random("variants")
    variants = []
    for region, sequence in reference.items():
        for start in range(VARIANT_SPACING, REGION_LENGTH - VARIANT_SPACING, VARIANT_SPACING):
            offset = start + generator.randrange(VARIANT_SPACING // 2)
            base = sequence[offset]
            variants.append(Variant(region, offset, base, generator.choice(BASES.replace(base, ""))))
    return variants


def build_haplotypes(reference: dict[str, str], variants: list[Variant], sample: str) -> list[str]:
    haplotypes = {region: (list(sequence), list(sequence)) for region, sequence in reference.items()}
    for variant in variants:
        for haplotype in haplotypes[variant.region][: variant.get_allele_count(sample)]:
            haplotype[variant.offset] = variant.alternative_base
    return ["".join(haplotype) for pair in haplotypes.values() for haplotype in pair]


def simulate_reads(haplotypes: list[str], name: str) -> str:
    """Returns interleaved read pairs in FASTQ format."""
    generator = random.Random(name)
    records = []
    coverage = OTHER_COVERAGES.get(name, COVERAGE_PER_LANE)
    for pair_index in range(len(REGIONS) * REGION_LENGTH * coverage // (2 * READ_LENGTH)):
        length = generator.randrange(250, 350)
        start = generator.randrange(REGION_LENGTH - length)
        fragment = generator.choice(haplotypes)[start : start + length]
        for strand in (fragment, fragment.translate(COMPLEMENTS)[::-1]):
            read = list(strand[:READ_LENGTH])
            if generator.random() < ERROR_RATE * READ_LENGTH:
                read[generator.randrange(READ_LENGTH)] = generator.choice(BASES)
            records.append(f"@{name}.{pair_index}\n{''.join(read)}\n+\n{'?' * READ_LENGTH}\n")
    return "".join(records)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    directory: Path = parser.parse_args().directory
    with (directory / "samples.csv").open(encoding="utf-8-sig", newline="") as sheet:
        rows = [(row["sample"], row["lane"]) for row in csv.DictReader(sheet)]
    data_directory = directory / "data"
    data_directory.mkdir(exist_ok=True)

    reference = {region: "".join(random.Random(region).choices(BASES, k=REGION_LENGTH)) for region in REGIONS}
    (data_directory / "ref.fa").write_text("".join(f">{region}\n{bases}\n" for region, bases in reference.items()))
    variants = draw_variants(reference)
    for sample, lane in rows:
        reads = simulate_reads(build_haplotypes(reference, variants, sample), f"{sample}_{lane}")
        # A timestamp in the gzip header would make --resume treat unchanged reads as new.
        (data_directory / f"{sample}_{lane}.fq.gz").write_bytes(gzip.compress(reads.encode(), compresslevel=1, mtime=0))
    with (data_directory / "planted.tsv").open("w") as planted:
        for variant in variants:
            for sample in dict.fromkeys(sample for sample, _ in rows if sample not in REJECTED_SAMPLES):
                if allele_count := variant.get_allele_count(sample):
                    site = (variant.region, variant.offset + 1, variant.reference_base, variant.alternative_base)
                    print(*site, sample, GENOTYPES[allele_count], sep="\t", file=planted)


if __name__ == "__main__":
    main()
