version 1.0

workflow variants {
  File steps = "steps.sh"
  call index { input: steps = steps, genome = "genome.fa" }
  scatter (sample in ["s1", "s2", "s3", "s4"]) {
    call align {
      input: steps = steps, index = index.tar, sample = sample, reads = sample + "_1.fq.gz", mates = sample + "_2.fq.gz"
    }
  }
  call genotype { input: steps = steps, index = index.tar, bams = align.bam }
  output { File vcf = genotype.vcf }
}

task index {
  input { File steps  File genome }
  command <<< bash ~{steps} index ~{genome} index.tar >>>
  output { File tar = "index.tar" }
}

task align {
  input { File steps  File index  String sample  File reads  File mates }
  command <<< bash ~{steps} align ~{index} ~{sample} ~{reads} ~{mates} ~{sample}.bam >>>
  output { File bam = sample + ".bam" }
}

task genotype {
  input { File steps  File index  Array[File] bams }
  command <<< bash ~{steps} genotype ~{index} all.vcf ~{sep=" " bams} >>>
  output { File vcf = "all.vcf" }
}
