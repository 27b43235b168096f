# No GPU back end

**The prototype has never run on a GPU,** and no back end ships that has not run on its hardware.

On paper an H200 scores about 1,000 parts/s exactly at 2M x 256, on any data, where a CPU core scores 5 real ones.
`experiments/gpu/gpu_search.py` is the design, in Triton: rows are centered, rotated and stored as a k-means center
plus an int8 residual; one fused kernel multiplies all patches by all rows and keeps a minimum for each 128 rows; only
rows that pass the resulting bounds are measured in float64.

## Attempts

| Release | Attempts to get a GPU | Result |
| --- | --- | --- |
| 0.3.0 | 2 | No machine started |
| 0.4.0 | 4: two 11 minutes apart, and later two about 20 minutes apart | No machine started |
| 0.6.0 | 3, for an H200, about 15 minutes apart | No machine started |
| 0.6.0, later | 3 more, for an H200, about 13 minutes apart, each with the command below | No machine started, so nothing ran |
| 0.6.0, last | 3 more, for an H200, 14 and 20 minutes apart, with the same command | No machine started, so nothing ran |

## What has been checked, on a CPU

These figures predate the move to `experiments/`, which changed no kernel.

- Under Triton's interpreter, 0 of 832 patches differed from a float64 scan, on ten synthetic banks of 2M x 256 and on
  real features. A real patch decoded 2.9 of 15,900 groups, and read 1.5 float32 rows.
- 17 edge cases pass under Triton 3.6.0 and 3.9.0, and catch five planted bugs.
- The kernels compile for sm_86, 87, 89, 90 and 120, but not for sm_75.
- As a first pass on real features, int8 leaves 2.7 groups for each patch, float16 1.1 at twice the memory, fp8 21.8, and
  int8 on the 128 leading axes 116.

## The open measurement

```sh
PYTHONPATH=src python experiments/gpu/benchmark.py
```

It checks the edge cases and four mixtures against a float64 scan, and times the search beside anomalib's float32
formula, `torch.cdist` and the GPU's measured int8 rate. Its timing code, the baselines, the CUDA graph, reads of pinned
memory and concurrent atomics have never been executed. The estimate for an H200 is 0.9 to 1.3 ms a part.
