# `Client` copied GPU tensors on its own thread

**Found.** An independent tester of the clients, from the code. A wrong result was not reproduced,
since no GPU was used.

**Cause.** `.cpu()` waits only for the calling thread's current stream, and the client converted
arguments on its event loop. A tensor from another stream could be copied before it was computed.

**Fix.** The blocking client copies tensors to the host before it hands the call over.

**Cost.** One attribute check for each argument.

**Test.** tests/client/test_tensor_threads.py shows which thread copies.
