# A placeholder in an input dropped producers that have `where`

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** `call/{chrom}.vcf` gave a report fewer files than `call/*`, with exit code 0. From the same cause, valid
jobs were refused with false input counts, and `normal[sex={sex}]/o` over 200,000 samples did not validate in 40 s.

**Cause.** The matcher enumerated the consumer's rows and looked each up among the producer's tasks. For a placeholder
it appended the producer's conditions to the consumer's, so one row had to meet both.

**Fix.** A semi-join: a row of the consumer counts if the producer declares an object for its values. Limits count that
same selection.

**Test.** `TaskInputsTest.OutputPlaceholderSelectsTheSameFilesAsWildcard`,
`TaskInputsTest.LimitsCountOnlyExistingProducers`, and `JobTest.InputsAreTheDeclaredObjectsOfTheConsumersRows`, which
compares 2,000 seeded jobs with a brute-force model.

**Cost.** One more hash table per input whose producer has `where`. Tasks that gain inputs get a new fingerprint, so a
resume recomputes them.

**Tried first.** On paper, semi-joining on every placeholder of the input. That silently drops `{control}.fq`, whose
column is not the one that the producer declares its outputs over, so only a pattern that fits a declared one takes
part.

**A second tester, also a model,** showed that `{sample}.bam` still omitted a file that the producer declares as
`{normal}.bam`. If a second pattern can give the name, each name is looked up
(`OutputOfAnotherPatternOrWithFixedNameIsFound`).
