# A refused bfloat16 file was not told why

**Found by** a check of files as users save them. NumPy saves bfloat16 with the descriptor `<V2`, and
the error said only "has dtype |V2; expected real numbers".

**Fix.** The error names bfloat16 and gives the conversion. The file is still refused, since the
descriptor does not say what the bytes are. No cost.

**Test.** `test_the_conversion_of_a_bfloat16_file_works`.
