# A spill across a page boundary slowed the search

**Found by** a developer, in a profile of the AVX2 path.

**How it showed.** Identical processes with AVX-VNNI took 290, 367 and 570 ms for the same parts. With AVX2, the
difference was up to 12%. The answers were right.

**Cause.** LLVM aligned the spills of 256-bit registers only to 16 bytes. Depending on the caller's stack pointer, a
store in an inner loop crossed a page boundary.

**Fix.** Each function with products aligns its stack to 32 bytes, which costs one register.
[The measurements](../search-avx2.md#a-spill-across-a-page-boundary) cover every offset.

**Test.** `test_function_with_products_aligns_its_stack_for_spills` in `tests/search/test_simd.py`, which
`test_paths.py` runs for both instruction sets.
