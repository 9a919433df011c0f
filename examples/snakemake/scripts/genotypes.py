"""Writes each variant's position, and every sample's genotype there."""

with open(snakemake.input[0]) as calls, open(snakemake.output[0], "w") as table:
    for fields in (line.split() for line in calls if not line.startswith("#")):
        print(fields[1], *(sample.split(":")[0] for sample in fields[9:]), sep="\t", file=table)
