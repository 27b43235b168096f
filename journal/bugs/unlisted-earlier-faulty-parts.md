# The first calibration did not list some faulty parts (I2)

**Found by:** an independent tester.

**How it showed.** A dark frame stayed in the bank unlisted if it was approved in an array of several parts, or was
evicted before the calibration. A listed one left `unconfirmed_batch_ids` undecided when it was evicted.

**Cause.** Only a batch of one part was checked. An eviction deleted its summary, and the list required stored patches.

**Fix.** A larger batch is split into parts from its stored patches. The summaries of the oldest evicted batches stay,
within 1/32 of the disk budget and 16 MiB. `listed_batches` keeps a batch unconfirmed after its eviction. Keeping its
patches instead would let undecided batches fill the budget and stop approvals.

**Cost.** One more table in format 7 of `station.sqlite`. The first calibration reads the larger batches once.

**Open.** An array of several parts that is evicted before the calibration has only one summary. Before a calibration,
`(B, N, C)` cannot be told from `(H, W, C)`, and a summary of each grid row would take 7% of a 28 x 28 part's size.

**Test.** `test_an_earlier_faulty_part_is_listed_until_a_person_decides`, with an expected failure for that case.
