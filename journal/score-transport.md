# How a part reaches a node

**Problem.** Once the clustered search took about 6 ms a part, moving the part mattered. To isolate
it, I scored 800 x 256 patches against an 80-row bank on one node over loopback, closed loop, and
read the CPU time of the node's event loop thread. The machine was shared (load 25 to 250).

| Option | Event loop CPU ms a part | With TLS |
| --- | --- | --- |
| First build: BLAS with its default 32 threads (whole node, matrix-product search) | 988 | |
| One aiohttp POST a part, first measurement | 2.8 | |
| The same, with cached parsing of the token, the `.npy` header and the query | 2.7 | |
| The same code 12 minutes later, alternating with the next row (911ca43) | 0.74, 0.70, 0.54 | 1.06, 1.14, 1.06 |
| **Frames on an upgraded connection, received into the final buffer** | 0.42, 0.47, 0.40 | 0.64, 0.61, 0.64 |

The client's CPU time fell from 0.83 to 0.62 ms a part (1.24 to 0.78 with TLS), means of the same runs.

## Wrong guesses

- I blamed `ast.literal_eval` in the `.npy` header and the HMAC. Caching them gained nothing that I
  could measure. The caches stay because plain HTTP clients still take that path.
- I decided on frames from the 2.8 ms figure, and expected to save 1.5 ms. That figure was mostly
  the virtual machine's state: a one-patch search took 0.07 ms in a loop and 0.7 ms after a wake-up,
  so every sleep left caches and predictors cold. In alternating runs the gain is 0.23 ms, or 0.46 ms
  with TLS: 4 to 7% of a clustered part. Only alternating runs showed that.
- Idle OpenBLAS threads spin. Nodes and merge workers now run BLAS on one thread.

## Why this design

- The upgrade reuses the port, TLS, authentication and errors of HTTP. A second port would have
  needed its own. Revocation is checked for each frame.
- One request at a time on each pooled connection. Multiplexing would put a live part behind a
  station's 8 MiB recheck, and closing the connection is a free way to cancel a hedged request.
- A node checks its queue after it has read the body. Refusing earlier makes the client close the
  connection, and a TLS handshake costs more than the read.
- The floor for `recv_into` of 819 kB is 0.1 to 0.2 ms. The rest is validation (two passes over the
  patches) and two hand-overs between the event loop and a scoring thread.
- A pool of plain threads on a `SimpleQueue`, in place of `run_in_executor`, cost 0.27 to 0.33 ms a
  call against 0.35 to 0.39, with cold caches. That is 1% of a part, so the library's pool stays.
