#!/usr/bin/env python3
"""Simulates a reference, and the reads of DIRECTORY/samples.csv with wgsim from the samtools package.

The samples of a patient share germline variants. Its tumors share some somatic mutations, and each has further ones.
A new row in the sheet changes no existing file. data/planted.tsv lists the somatic mutations of each tumor.
"""

import argparse
import csv
import gzip
import random
import subprocess
import tempfile
import zlib
from pathlib import Path

CHROMOSOME_LENGTHS = {"chr12": 12_000, "chr17": 12_000}
SITE_SPACING = 400
READ_LENGTH = 100
COVERAGE_PER_LANE = 50
TRANSITIONS = str.maketrans("ACGT", "GTAC")

Site = tuple[str, int]  # A chromosome and an offset.


def draw_sites(seed: str, probability: float) -> set[Site]:
    generator = random.Random(seed)
    return {
        (chromosome, offset)
        for chromosome, length in CHROMOSOME_LENGTHS.items()
        for offset in range(2 * SITE_SPACING, length - SITE_SPACING, SITE_SPACING)
        if generator.random() < probability
    }


def format_fasta(reference: dict[str, str], changed_sites: set[Site]) -> str:
    sequences = {chromosome: list(sequence) for chromosome, sequence in reference.items()}
    for chromosome, offset in changed_sites:
        sequences[chromosome][offset] = reference[chromosome][offset].translate(TRANSITIONS)
    return "".join(f">{chromosome}\n{''.join(bases)}\n" for chromosome, bases in sequences.items())


def simulate_reads(haplotypes: str, paths: list[Path]) -> None:
    """Writes single-end reads to one path, or pairs to two."""
    read_count = sum(CHROMOSOME_LENGTHS.values()) * COVERAGE_PER_LANE // (READ_LENGTH * len(paths))
    seed = zlib.crc32(paths[0].name.encode()) // 2
    options = f"-S {seed} -N {read_count} -1 {READ_LENGTH} -2 {READ_LENGTH} -d 300 -e 0.002 -r 0".split()
    with tempfile.TemporaryDirectory() as name:
        fasta, *reads = (Path(name, file_name) for file_name in ("haplotypes.fa", "1.fq", "2.fq"))
        fasta.write_text(haplotypes)
        subprocess.run(["wgsim", *options, fasta, *reads], check=True, capture_output=True)
        for source, path in zip(reads, paths, strict=False):
            # A timestamp in the gzip header would make --resume treat unchanged reads as new.
            path.write_bytes(gzip.compress(source.read_bytes(), compresslevel=1, mtime=0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    directory: Path = parser.parse_args().directory
    (directory / "data").mkdir(exist_ok=True)
    reference = {
        name: "".join(random.Random(name).choices("ACGT", k=size)) for name, size in CHROMOSOME_LENGTHS.items()
    }
    (directory / "data/ref.fa").write_text(format_fasta(reference, set()))

    mutations: dict[str, set[Site]] = {}
    with (directory / "samples.csv").open(encoding="utf-8-sig", newline="") as sheet:
        for row in csv.DictReader(sheet):
            germline = draw_sites(f"germline {row['patient']}", 0.3)
            somatic = (draw_sites(f"shared {row['patient']}", 0.15) | draw_sites(row["sample"], 0.2)) - germline
            mutations[row["sample"]] = somatic if row["status"] == "1" else set()
            haplotypes = format_fasta(reference, germline) + format_fasta(reference, mutations[row["sample"]])
            simulate_reads(haplotypes, [directory / row[column] for column in ("fastq_1", "fastq_2") if row[column]])
    with (directory / "data/planted.tsv").open("w") as planted:
        for sample, sites in mutations.items():
            for chromosome, offset in sorted(sites):
                base = reference[chromosome][offset]
                print(sample, chromosome, offset + 1, base, base.translate(TRANSITIONS), sep="\t", file=planted)


if __name__ == "__main__":
    main()
