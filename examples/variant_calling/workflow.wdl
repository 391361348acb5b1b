# The pipeline of job.toml in WDL. generate_data.py creates data/, and docs/wdl.md has the commands.
#
# As there, each command writes the same bytes when it runs again.
version 1.1

struct Sample {
  String name
  Array[File] reads  # Interleaved pairs, one file per lane.
}

workflow variant_calling {
  input {
    File reference
    Array[Sample] samples
    Array[String] regions
    Int min_pair_count = 3000
    Int chunk_pair_count = 4000
  }

  call index_reference { input: reference }

  scatter (sample in samples) {
    call count_pairs { input: reads = sample.reads }

    # The gate: the calls of a sample with too few reads are skipped, and the cohort is called without it.
    if (count_pairs.pair_count >= min_pair_count) {
      call split_reads { input: reads = sample.reads, chunk_pair_count }

      # The number of reads decides the width of this scatter. Each shard gets only its own chunk.
      scatter (chunk in split_reads.chunks) {
        call align_chunk { input: sample_name = sample.name, chunk, index_files = index_reference.bwa_files }
      }

      call merge_bams { input: sample_name = sample.name, bams = align_chunk.bam }
    }
  }

  scatter (region in regions) {
    call call_variants {
      input:
        region,
        reference = index_reference.fasta,
        reference_index = index_reference.fasta_index,
        bams = select_all(merge_bams.bam),
        bam_indexes = select_all(merge_bams.bam_index)
    }
  }

  call concatenate_calls { input: vcfs = call_variants.vcf }

  output {
    File vcf = concatenate_calls.vcf
    Array[Int] pair_counts = count_pairs.pair_count
    # As outputs, the BAMs are kept, so that --resume aligns only new or changed samples.
    Array[File?] bams = merge_bams.bam
    Array[File?] bam_indexes = merge_bams.bam_index
  }
}

task index_reference {
  input {
    File reference
  }
  command <<<
    set -euo pipefail
    cp '~{reference}' ref.fa
    samtools faidx ref.fa
    bwa index -p bwa ref.fa
  >>>
  output {
    File fasta = "ref.fa"
    File fasta_index = "ref.fa.fai"
    Array[File] bwa_files = glob("bwa.*")
  }
}

task count_pairs {
  input {
    Array[File] reads
  }
  command <<<
    set -euo pipefail
    line_count=$(zcat ~{sep(" ", squote(reads))} | wc -l)
    echo $((line_count / 8))
  >>>
  output {
    Int pair_count = read_int(stdout())
  }
}

task split_reads {
  input {
    Array[File] reads
    Int chunk_pair_count
  }
  command <<<
    set -euo pipefail
    zcat ~{sep(" ", squote(reads))} | split --lines ~{8 * chunk_pair_count} -d -a 4 --additional-suffix .fq - chunk-
  >>>
  output {
    Array[File] chunks = glob("chunk-*.fq")
  }
}

task align_chunk {
  input {
    String sample_name
    File chunk
    Array[File] index_files
  }
  command <<<
    set -euo pipefail
    bwa mem -p -K 10000000 -t 2 -R '@RG\tID:~{sample_name}\tSM:~{sample_name}' \
      "$(dirname '~{index_files[0]}')/bwa" - < '~{chunk}' |
      grep -v '^@PG' | samtools sort --no-PG -o aligned.bam
  >>>
  output {
    File bam = "aligned.bam"
  }
  runtime {
    cpu: 2
    memory: "1 GiB"
  }
}

task merge_bams {
  input {
    String sample_name
    Array[File] bams
  }
  command <<<
    set -euo pipefail
    samtools merge --no-PG -c -p -b '~{write_lines(bams)}' -o '~{sample_name}.bam'
    samtools index '~{sample_name}.bam'
  >>>
  output {
    File bam = "~{sample_name}.bam"
    File bam_index = "~{sample_name}.bam.bai"
  }
}

task call_variants {
  input {
    String region
    File reference
    File reference_index
    Array[File] bams
    Array[File] bam_indexes
  }
  command <<<
    set -euo pipefail
    bcftools mpileup --no-version -f '~{reference}' -r '~{region}' -b '~{write_lines(bams)}' -O v |
      grep -v '^##reference=' | bcftools call --no-version -m -v -O z -o calls.vcf.gz
  >>>
  output {
    File vcf = "calls.vcf.gz"
  }
}

task concatenate_calls {
  input {
    Array[File] vcfs
  }
  command <<<
    bcftools concat --no-version -f '~{write_lines(vcfs)}' -O z -o cohort.vcf.gz
  >>>
  output {
    File vcf = "cohort.vcf.gz"
  }
}
