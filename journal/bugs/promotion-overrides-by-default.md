# A promotion overrode the gate by default (K4)

**Listed as known.** `promote_version` and `POST promotions` without `override_gate` promoted a blocked
version under `auto`. An override also promoted when the gate had no result.

**Cause.** `None` meant "override under `auto`".

**Fix.** Only `True` overrides, and only with a result. The client always sends the field, so a node of
0.6.0 applies the gate too.

**Cost.** A program that relied on the default must pass `override_gate=True`.

**Test.** `test_no_promotion_overrides_the_gate_by_default` and
`test_an_override_needs_a_result_of_the_gate`.
