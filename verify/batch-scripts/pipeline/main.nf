// The pipeline under Nextflow. The alignments are submitted as one array.

process index {
    input: path steps; path genome
    output: path 'index.tar'
    script: "bash $steps index $genome index.tar"
}

process align {
    array 4
    input: path steps; path index; tuple val(sample), path(reads)
    output: path "${sample}.bam"
    script: "bash $steps align $index $sample $reads ${sample}.bam"
}

process genotype {
    publishDir '.', mode: 'copy'
    input: path steps; path index; path bams
    output: path 'all.vcf'
    script: "bash $steps genotype $index all.vcf s?.bam"
}

workflow {
    steps = file('steps.sh')
    index(steps, file('genome.fa'))
    genotype(steps, index.out, align(steps, index.out, channel.fromFilePairs('s?_{1,2}.fq.gz')).collect())
}
