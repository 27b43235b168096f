# A node's TLS sessions

**Problem.** The workers must receive parts themselves ([node-workers.md](node-workers.md)), but a session of
`ssl` cannot leave asyncio, and `ssl` releases the GIL for each record of 16 kB: 50 times a part.
Ports, certificates and stations of 0.3.0 had to keep working.

## Which connections the workers get

| Option | Verdict |
| --- | --- |
| Read the ClientHello, and dispatch by ALPN | Not built. Stations of 0.3.0 and other clients send no such mark, so they would need a second path. The workers would also have to parse HTTP and check tokens |
| Relay an upgraded connection through a socket pair | Not built. The event loop would still decrypt every part |
| **The node owns every session, and lends it to asyncio through its own transport** | Chosen. aiohttp authenticates and upgrades as before, then `detach_stream` hands the session over. Old stations get the new path, and uploads are decrypted without the GIL too |

The transport costs 170 lines. It also replaced the 16 copies of the listener, since it accepts 64
connections in an iteration.

## Decrypting a part in one call

| Option | Verdict |
| --- | --- |
| A Numba loop on `cryptography`'s binding, as in the prototype | The binding is private |
| A Numba loop on libssl's `SSL_read` | Not needed after the next row |
| **OpenSSL's buffering filter above its TLS filter, through ctypes** | Chosen. For a large read, `BIO_f_buffer` repeats the reads itself until the socket is empty. Every function is in OpenSSL 3's public interface, and correctness does not depend on that loop |
| Kernel TLS | Absent on the test machines, and in Python 3.11 |
| Our own record layer on exported keys | Refused: we do not write cryptography |

Without `libssl.so.3`, the node uses `ssl` behind the same three methods, and logs that.
The tests run every frame case on both, and on plain sockets.

Thread time in ms to receive 819 kB over loopback, with OpenSSL 3.0 on a loaded Zen 5 machine, in one run each:

| | Calls | 1 receiver | 5 receivers |
| --- | --- | --- | --- |
| `ssl` | 50 | 1.10 | 1.55 |
| The filter | 1 | 1.02 | 0.94 |
| Also a read-ahead of 16, 64 and 256 kB | 1 | 0.90, 0.93, 0.90 | 0.96, 1.01, 1.02 |
| 64 kB, with AES-128 | 1 | 0.93 | 1.01 |

So the gain is in the GIL alone. The read-ahead is within the noise, and stays for its fewer system calls.
The cipher is 0.27 ms of this at 3.1 GB/s. The newer OpenSSL in `cryptography` encrypted at 8.1 GB/s, so
a newer system library should save about 0.15 ms.

**Wrong guess:** that reading a frame's 8-byte prefix is short enough to keep the GIL. That read copies
the whole read-ahead and sends the acknowledgements, and was a quarter of all time under the GIL. Only
short reads that follow a complete one now keep it.
