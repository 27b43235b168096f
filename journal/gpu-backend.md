# No GPU back end

On paper an H200 needs 0.4 ms for the int8 multiply-adds of one part against 2M rows, on any data. A
Triton prototype exists outside this repository, and has matched a float64 scan only under Triton's
interpreter, on one small input. Two attempts to get a GPU for it failed for release 0.3.0, and four
more for release 0.4.0: two 11 minutes apart, and later two about 20 minutes apart. No machine
started, so nothing ran. The measurement is still open: exactness against a float64 scan, and the time
for a part at 2M rows on each profile, beside `torch.cdist`.

No back end ships that has not run on its hardware, so none was built. `SearchBackend` is where one
would go.
