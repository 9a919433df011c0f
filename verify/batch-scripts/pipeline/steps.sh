# The pipeline's three steps, which every engine runs as `bash steps.sh STEP ARGUMENT...`.
set -euo pipefail
work=$(mktemp -d -p .)

index() { # GENOME INDEX
    cp "$1" "$work/genome.fa"
    bwa index "$work/genome.fa"
    samtools faidx "$work/genome.fa"
    tar -cf "$2" -C "$work" .
}

align() { # INDEX SAMPLE READS MATES BAM
    tar -xf "$1" -C "$work"
    bwa mem -R "@RG\tID:$2\tSM:$2" "$work/genome.fa" "$3" "$4" | samtools sort -T "$work/part" |
        { head -c 100000 && wait_at_gate "$2" && cat; } > "$5"
}

genotype() { # INDEX VCF BAM...
    tar -xf "$1" -C "$work"
    samtools quickcheck "${@:3}"
    bcftools mpileup -Ou -f "$work/genome.fa" "${@:3}" | bcftools call -mv -o "$2"
}

# So that nodes are killed while every alignment has an open file that is half written.
wait_at_gate() {
    [[ ${GATE:-} ]] || return 0
    local job=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}
    touch "$GATE/$ENGINE.$1.$(squeue -h -j "$job" -O NodeList:0.,RestartCnt:0)"
    until [[ -e $GATE/open ]]; do sleep 0.2; done
}

"$@"
rm -r "$work"
