# An extractor's weights were neither stored nor hashed (D1, S7, U3)

**Found by** three independent testers.

**How it showed.** `torch.onnx.export` writes the weights to a second file. The part type was created, stations
elsewhere could not run it, and one in that directory passed a defect after the next export. A model with
active dropout was accepted too.

**Cause.** ONNX Runtime resolves external data in the working directory, and `extractor_id` hashes only the graph.

**Fix.** `Extractor` and the nodes [refuse](../image-allow-list.md) external data and random operators, and
`Extractor` compares two runs.

**Cost.** A station with such a stored model inspects nothing; its part type must be created again.

**Tests.** The tests of models in `tests/images/test_encodings.py`, and
`test_the_cluster_stores_no_model_with_external_weights`.
